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
