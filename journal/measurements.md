# Measurements on one quiet machine

Figures taken beside builds and tests could not tell a change from the noise. These come from a quiet 32-core virtual
machine (AMD EPYC), with the reference delays, 2 million purses and fsync on. The validators and the generator share its
cores and its disk. [tools/measure](../tools/measure) gives each load a new seed and audits it. Each cell lists all three
runs in order, and times are in ms.

## The baseline against `d4db056`, at 16 validators

`tools/measure trouble`, run in turn from checkouts of `baseline` (`931302b`) and of `d4db056`. The loads follow one
another on one network, each from a new generator process, at 833 a second except for the burst. All 36 loads had no
unserved deployment and a clean audit.

| Load | Commit | p50 | p99 | Worst region's p99 | Cores a validator | Peak MiB so far |
|---|---|---|---|---|---|---|
| Cold, 30 s | baseline | 667, 413, 426 | 1347, 782, 876 | 1538, 841, 923 | 1.26, 1.13, 1.15 | 356, 364, 343 |
| | `d4db056` | 402, 410, 431 | 806, 975, 937 | 908, 1039, 1044 | 0.88, 0.95, 1.04 | 335, 337, 339 |
| Quiet, 25 s | baseline | 405, 397, 403 | 521, 508, 516 | 534, 518, 529 | 0.69, 0.66, 0.71 | 409, 416, 404 |
| | `d4db056` | 391, 399, 409 | 514, 511, 525 | 528, 524, 548 | 0.62, 0.67, 0.70 | 371, 361, 361 |
| Flood from 1,000 keys at all, 25 s | baseline | 474, 428, 477 | 1538, 1375, 1781 | 1582, 1420, 1881 | 1.18, 1.12, 1.28 | 603, 614, 614 |
| | `d4db056` | 413, 442, 430 | 919, 1067, 926 | 975, 1149, 978 | 0.91, 1.03, 0.99 | 418, 415, 396 |
| Flood from one key at one, 12 s | baseline | 408, 406, 412 | 540, 528, 566 | 563, 549, 1116 | 0.72, 0.70, 0.76 | 710, 714, 747 |
| | `d4db056` | 404, 406, 415 | 551, 532, 577 | 867, 553, 1120 | 0.65, 0.74, 0.68 | 445, 456, 433 |
| Burst of 4,165 a second, 8 s | baseline | 548, 529, 529 | 723, 652, 660 | 754, 662, 674 | 1.18, 1.18, 1.20 | 801, 837, 842 |
| | `d4db056` | 488, 578, 879 | 628, 750, 1322 | 652, 769, 1368 | 1.36, 1.36, 1.19 | 484, 510, 506 |
| 18 s, with 5 of 16 killed at 5 s | baseline | 491, 489, 493 | 734, 776, 774 | 793, 851, 810 | 0.54, 0.55, 0.56 | 787, 829, 795 |
| | `d4db056` | 481, 487, 508 | 759, 754, 701 | 791, 802, 748 | 0.57, 0.51, 0.61 | 467, 511, 502 |

| | baseline | `d4db056` |
|---|---|---|
| Hostile really sent, of 250,000 offered at all validators | 35,674, 36,110, 35,823 | 34,991, 34,341, 35,055 |
| Hostile really sent, of 120,000 offered at one | 13,465, 13,153, 12,793 | 9,029, 9,097, 9,063 |
| The wide flood's p99 over the quiet one | 2.95, 2.71, 3.45 | 1.79, 2.09, 1.76 |
| Its worst one-second p99, after its first 4 s | 760, 619, 846 | 576, 629, 604 |
| The narrow flood's p99 over the quiet one | 1.04, 1.04, 1.10 | 1.07, 1.04, 1.10 |
| Longest time with no receipt, in the load with the kill | 452, 371, 391 | 393, 411, 423 |
| Worst one-second p99 around the kill | 1453, 1465, 1509 | 907, 1435, 1495 |
| p99 from the kill on | 700, 755, 732 | 742, 667, 699 |

- **The quiet wait has not moved** since the baseline. What improved is memory, the wide flood, and CPU when cold.
- **The wide flood misses its target** of 1.2 times. Most of the harm falls in its first three or four seconds. Only 14% of
  what was offered could be sent, because the validators hold the rest back.
- **The narrow flood** is within 1.1 times overall, but the worst region's p99 reached 1,120.
- **Memory** is under the goal of 400 MiB only while nothing is wrong.
- **The burst costs more CPU** than at the baseline in two runs of three, and its waits are no better.
- **The longest time with no receipt flatters the kill.** It is no longer than a quiet load's (310 to 425). What was sent in the
  second before the kill shows the cost better: its p99 is up to 1.5 s.
- **The machine was not perfectly quiet.** Its cores waited for their host for 251, 2 and 50 s in all during the baseline's
  runs, and for 5, 82 and 292 s during the others. The worst cold start and the worst burst are in the two worst of those runs.
- **These are short loads, and the validators were not pinned.** They show neither ten minutes at peak load nor a validator
  held to one core.

## Rate, an empty disk and 64 validators, at `6ccfd7f`

The baseline was not run for these. Every load in the table had no unserved deployment and a clean audit.

| Command | Load | p50 | p99 | Worst region's p99 | Cores a validator | Peak MiB so far |
|---|---|---|---|---|---|---|
| `tools/measure rate` | Ramp from cold, 16 s | 391, 394, 400 | 646, 618, 693 | 680, 658, 743 | 1.41, 1.37, 1.48 | 348, 354, 352 |
| | 2,500 a second, 12 s | 389, 377, 391 | 499, 483, 500 | 518, 497, 519 | 1.09, 0.92, 1.07 | 390, 387, 401 |
| | 5,000 a second, 12 s | 438, 468, 440 | 559, 600, 578 | 579, 626, 602 | 1.31, 1.43, 1.33 | 393, 415, 411 |
| | 8,333 a second, 12 s | 503, 558, 581 | 687, 795, 904 | 717, 824, 965 | 1.63, 1.72, 1.73 | 535, 512, 534 |
| `tools/measure wipe` | Cold, 10 s | 470, 425, 487 | 988, 817, 1108 | 1039, 852, 1198 | 1.42, 1.31, 1.46 | 438, 326, 328 |
| | 22 s, one wiped at 5 s | 410, 400, 423 | 642, 607, 588 | 991, 637, 607 | 0.82, 0.70, 0.89 | 445, 369, 421 |
| `tools/measure wide` | Ramp from cold to 833, 45 s | 1817, 2414, 1876 | 3821, 4545, 3586 | 4155, 4797, 3959 | 0.49, 0.49, 0.49 | 448, 356, 338 |

- **Rate.** Eight validators, pinned to two cores each, with the generator on the other 16. They carried 8,333 a second,
  the highest step tried. Twelve seconds do not show that they can keep it up, and eight validators say little about 300.
- **An empty disk.** One of 16 was voting 6.0, 5.4 and 7.0 s after the kill, and ready after 6.7, 6.0 and 7.5 s. Voting
  means that a vote of its own was followed by that ballot's notarization. It was not pinned, and the network had only
  about 15 s of load in its history.
- **64 validators miss the target here.** At 0.49 of a core each they fill the machine, with half the core that the
  target gives them, and they were still compiling. The warm load after the ramp has no figure and no audit: all
  three runs reached the limit of about two minutes that they were given before it was reported.
- The third `rate` run also reached its time limit, after its last audit and report.
