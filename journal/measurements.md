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

## The baseline against 0.2.0, at 16 validators

The first three loads of `tools/measure trouble`, run in turn from `baseline` and from `ab06833`, after `tollgate train` for
the latter. All 18 loads had no unserved deployment and a clean audit. **This section and the next two predate `c4ec2db`**,
the last fix to the merge, and were not repeated after it.

| Load | Commit | p50 | p99 | Worst region's p99 | Cores a validator | Peak MiB so far |
|---|---|---|---|---|---|---|
| Cold, 30 s | baseline | 442, 417, 426 | 1006, 877, 857 | 1119, 961, 901 | 1.22, 1.10, 1.17 | 347, 354, 390 |
| | `ab06833` | 407, 413, 412 | 597, 602, 584 | 649, 654, 648 | 0.83, 0.80, 0.83 | 326, 329, 341 |
| Quiet, 25 s | baseline | 411, 400, 401 | 530, 513, 514 | 545, 527, 526 | 0.78, 0.71, 0.67 | 415, 406, 430 |
| | `ab06833` | 399, 403, 406 | 531, 534, 542 | 545, 545, 556 | 0.59, 0.59, 0.60 | 364, 367, 382 |
| Flood from 1,000 keys at all, 25 s | baseline | 519, 467, 476 | 2014, 1477, 1799 | 2064, 1515, 1851 | 1.31, 1.24, 1.28 | 678, 617, 607 |
| | `ab06833` | 414, 411, 423 | 677, 628, 739 | 721, 687, 804 | 0.79, 0.78, 0.82 | 416, 420, 411 |

| | baseline | `ab06833` |
|---|---|---|
| Hostile really sent, of 250,000 offered | 35,410, 35,759, 35,808 | 37,057, 36,874, 37,127 |
| The flood's p99 over the quiet one | 3.80, 2.88, 3.50 | 1.27, 1.18, 1.36 |
| Its worst one-second p99 | 2838, 1653, 2171 | 778, 727, 885 |
| The same, after its first 4 s | 1180, 695, 847 | 531, 540, 558 |
| Seconds that the cores waited for their host | 54, 11, 18 | 7, 4, 14 |

- **The cold and the flooded p99 fell**, by a third and by over a half. CPU and memory fell in every load.
- **The quiet p99 is no better.** Its median is 20 ms worse, and all three runs lie above the baseline's range. We did not look for the cause.
- **The flood misses its target of 1.2 times in two runs of three.** It is the network's first flood, and the harm is in its
  first three seconds, which weigh heavily in 25. Only 15% of what was offered could be sent.
- Each commit ran its own generator and examples. The later flood has the same kinds of deployment, and agrees to deposits.
- The narrow flood, the burst and the kill were not repeated. The loads are short, and the validators were not pinned.

## 64 validators, at `4fa50bc`

`tools/measure wide`, with two loads of 60 s in place of its 15 s one, on a 32-core development machine. **Only the first run
had the machine to itself.** Another network, loaded on 14 of the cores, ran beside the end of the second and all of the third.
All nine loads had no unserved deployment and a clean audit.

| Load | p50 | p99 | Worst region's p99 | Cores a validator | Peak MiB so far |
|---|---|---|---|---|---|
| Ramp from cold to 833, 45 s | 414, 431, 554 | 1297, 632, 998 | 1377, 655, 1108 | 0.46, 0.41, 0.39 | 355, 342, 318 |
| 833 a second, 60 s | 412, 414, 500 | 556, 567, 943 | 584, 609, 988 | 0.36, 0.32, 0.34 | 379, 385, 376 |
| Another 60 s | 387, 428, 433 | 513, 571, 614 | 529, 596, 663 | 0.32, 0.28, 0.32 | 410, 402, 408 |

The ramp's p99 was 3.6 to 4.5 s at `6ccfd7f`, on another machine of the same size. Once warm, 64 validators answer about as
soon as 16. Memory passes the goal of 400 MiB and was still rising. Two minutes do not show ten, and there was no flood or fault.

## `bench ledger` at 0.2.0

In deployments a second, with the default options. `4fa50bc` and `ab06833` have the same code outside the tests.

| Machine | Commit | Runs | A cut's p99 in ms |
|---|---|---|---|
| The quiet one, after each run's loads | `ab06833` | 29,857; 25,859; 32,171 | 128, 124, 116 |
| The development one, idle | `4fa50bc` | 24,537; 27,032; 26,782 | 165, 151, 128 |
| The same, 5 to 54% busy, the two in turn | `4fa50bc` | 30,186; 32,139; 36,939 | 121, 129, 107 |
| | 0.1.0 (`c532bb1`) | 31,080; 37,851; 28,484 | 20, 20, 148 |

**The target of 30,000 is not met reliably.** One of the six quiet runs reached it, and their median is 26,900. But the same
build ranged from 24,537 to 36,939 on one machine within 15 minutes, and was faster when that machine was busier. Noise of that
size hides any difference from 0.1.0, so these runs neither show nor rule out a cost of the second rules. The slowest cuts do
differ: over 100 ms in all nine runs, against one of three. [Execution speed](execution-speed.md) has more on those pauses.

## 0.2.0 against 0.3.0

Consensus, the door, the API and the ledger changed after 0.2.0 (`9ad557a`). So it ran in turn with the commit named in each table,
after `tollgate train` and with no warm-up run. Each comparison had a fresh machine, and no run is left out.

### Trouble, at 16 validators

`tools/measure trouble`. All 36 loads had no unserved deployment and a clean audit.

| Load | Commit | p50 | p99 | Worst region's p99 | Cores a validator | Peak MiB so far |
|---|---|---|---|---|---|---|
| Cold, 30 s | 0.2.0 | 406, 399, 407 | 583, 563, 607 | 657, 613, 654 | 0.80, 0.78, 0.83 | 459, 335, 327 |
| | `27a76f6` | 408, 403, 411 | 598, 593, 601 | 657, 650, 666 | 0.84, 0.79, 0.83 | 333, 333, 324 |
| Quiet, 25 s | 0.2.0 | 408, 404, 404 | 533, 536, 534 | 548, 550, 547 | 0.61, 0.62, 0.62 | 459, 366, 365 |
| | `27a76f6` | 397, 402, 410 | 526, 530, 537 | 540, 541, 549 | 0.57, 0.59, 0.60 | 366, 368, 363 |
| Flood from 1,000 keys at all, 25 s | 0.2.0 | 419, 420, 423 | 710, 670, 618 | 776, 710, 679 | 0.84, 0.84, 0.80 | 459, 413, 415 |
| | `27a76f6` | 422, 412, 421 | 702, 679, 685 | 744, 753, 725 | 0.86, 0.79, 0.85 | 412, 412, 407 |
| Flood from one key at one, 12 s | 0.2.0 | 407, 407, 405 | 532, 536, 525 | 558, 648, 670 | 0.60, 0.62, 0.57 | 459, 448, 465 |
| | `27a76f6` | 405, 408, 400 | 528, 531, 525 | 551, 547, 542 | 0.55, 0.55, 0.55 | 464, 455, 466 |
| Burst of 4,165 a second, 8 s | 0.2.0 | 457, 460, 449 | 577, 583, 567 | 593, 604, 589 | 1.11, 1.16, 1.11 | 478, 461, 473 |
| | `27a76f6` | 478, 459, 477 | 623, 575, 597 | 643, 596, 618 | 1.21, 1.17, 1.22 | 483, 473, 489 |
| 18 s, with 5 of 16 killed at 5 s | 0.2.0 | 488, 494, 484 | 706, 727, 732 | 745, 757, 774 | 0.54, 0.57, 0.54 | 437, 440, 444 |
| | `27a76f6` | 485, 483, 483 | 741, 765, 773 | 819, 836, 817 | 0.54, 0.54, 0.54 | 457, 465, 466 |

| | 0.2.0 | `27a76f6` |
|---|---|---|
| Hostile really sent, of 250,000 offered at all validators | 36,628, 36,076, 36,789 | 36,097, 36,679, 36,248 |
| Hostile really sent, of 120,000 offered at one | 9,058, 8,810, 8,986 | 9,019, 9,118, 8,968 |
| The wide flood's p99 over the quiet one | 1.33, 1.25, 1.16 | 1.33, 1.28, 1.28 |
| Its worst one-second p99 | 850, 780, 742 | 804, 851, 797 |
| The same, after its first 4 s | 551, 572, 555 | 578, 544, 554 |
| The narrow flood's p99 over the quiet one | 1.00, 1.00, 0.98 | 1.00, 1.00, 0.98 |
| Longest time with no receipt, in the load with the kill | 376, 438, 396 | 394, 394, 435 |
| Worst one-second p99 around the kill | 801, 1245, 850 | 1301, 1291, 1344 |
| p99 from the kill on | 688, 698, 680 | 714, 752, 738 |
| Seconds that the cores waited for their host | 7, 17, 11 | 24, 6, 23 |

- **The kill costs a little more.** Its p99 is 5% higher at the median, and all three runs lie above the range of 0.2.0. The harm is
  in the second before the kill and the second after it. The survivors' peak memory is 20 MiB higher. We did not look for either cause.
- **The burst takes more CPU** in all three runs, by 9% at the median. Its waits are longer in the two runs whose host was busiest.
- **The cold, quiet and flooded p99 have not moved.** The wide flood misses its target of 1.2 times in all three runs, and 0.2.0 in two.
- The quiet load and the narrow flood take a little less CPU, and the narrow flood no longer shows in its worst region.
- The killed validators' links close at once. No load here has validators that go silent with their links up.

### Merge, checker, ledger and prover

One after another, with the default options. Every merge agreed with the oracle, and every ledger run ended on the same state hash.

| | 0.2.0 | `810e932` |
|---|---|---|
| `bench merge --blocks 300 --per-block 2000` | 395, 260, 333 | 280, 260, 379 |
| Its slowest round | 400, 271, 425 | 318, 303, 402 |
| Times what a tenth takes | 7.9, 8.3, 6.8 | 9.1, 7.9, 12.0 |
| `bench check --bytes 1024`, worst ns a byte | 30.0, 30.6, 43.7 | 29.9, 31.7, 43.9 |
| `bench check --bytes 65536` | 47.2, 34.6, 47.5 | 32.8, 33.3, 49.6 |
| `bench ledger`, deployments a second | 31,340; 31,863; 20,719 | 34,395; 31,420; 23,038 |
| Its median cut | 11.2, 11.6, 17.7 | 11.5, 11.1, 18.8 |
| A cut's p99 | 118, 113, 160 | 18, 98, 24 |
| `prove` on five copies of the auction, 207 lines, median of 7 | 351, 343, 444 | 396, 390, 432 |
| `prove` on forty loops, 201 lines, median of 7 | 382, 360, 469 | 385, 464, 462 |
| The slowest of those 14 | 464, 375, 516 | 448, 498, 512 |
| Seconds that the cores waited for their host | 11, 1, 90 | 1, 12, 36 |

- **The host was busy in the third pair**, and the checker and the ledger of both commits took about half as long again. That
  takes the ledger below its target of 30,000, and the checker to the edge of its 50 ns.
- **No difference here is larger than the noise.** The ledger's medians are 31,340 and 31,420. Its median cut has not moved, so these runs
  do not repeat the gain in [execution speed](execution-speed.md#allocating-less). Its best run is one in which few pauses landed in a cut.
- The two programs were written anew, in the shape of those in [the prover's journal](prover.md#start-to-finish).

Because of that noise, the ledger and the prover ran five more times each on another machine, whose cores waited under a second in every run.

| | 0.2.0 | `a9bc552` |
|---|---|---|
| `bench ledger`, deployments a second | 26,300; 29,901; 30,310; 27,492; 29,468 | **33,616; 39,710; 31,949; 33,388; 32,626** |
| Its median cut | 12.6, 12.3, 11.4, 12.3, 12.4 | 11.8, 9.9, 10.5, 10.8, 10.5 |
| A cut's p99 | 124, 107, 120, 120, 122 | 19, 17, 105, 104, 113 |
| `prove` on the five auctions, median of 7 | 362, 349, 358, 354, 375 | 376, 341, 389, 418, 397 |

- **Here the ledger's gain does show**: 13% at the median, with every run above the range of 0.2.0. Over both machines it met its target
  in seven runs of eight, and 0.2.0 in three.
- **Proving may be 30 to 40 ms slower.** The auctions took longer in six pairs of eight. Every median is within the goal of 0.5 s.

### An empty disk, and rate

`tools/measure wipe` on 16 validators, then `rate` on eight with two cores each. All 36 loads had no unserved deployment and a clean audit.

| Load | Commit | p50 | p99 | Worst region's p99 | Cores a validator | Peak MiB so far |
|---|---|---|---|---|---|---|
| Cold, 10 s | 0.2.0 | 423, 423, 428 | 670, 658, 651 | 736, 718, 704 | 1.15, 1.17, 1.11 | 435, 325, 315 |
| | `a9bc552` | 416, 425, 429 | 661, 644, 714 | 707, 687, 766 | 1.09, 1.11, 1.17 | 325, 310, 324 |
| 22 s, one wiped at 5 s | 0.2.0 | 411, 412, 408 | 568, 547, 574 | 940, 559, 1154 | 0.72, 0.72, 0.68 | 435, 486, 391 |
| | `a9bc552` | 405, 407, 411 | 537, 541, 544 | 550, 554, 556 | 0.68, 0.70, 0.71 | 386, 400, 396 |
| Ramp from cold, 16 s | 0.2.0 | 384, 384, 380 | 504, 495, 493 | 533, 532, 514 | 1.29, 1.34, 1.21 | 346, 372, 348 |
| | `a9bc552` | 386, 379, 380 | 578, 487, 503 | 620, 509, 528 | 1.28, 1.27, 1.37 | 356, 348, 348 |
| 2,500 a second, 12 s | 0.2.0 | 381, 380, 381 | 486, 486, 491 | 498, 499, 510 | 0.89, 0.94, 0.90 | 391, 387, 386 |
| | `a9bc552` | 379, 380, 382 | 564, 485, 488 | 629, 498, 502 | 0.88, 0.88, 0.89 | 387, 383, 388 |
| 5,000 a second, 12 s | 0.2.0 | 419, 408, 400 | 541, 525, 509 | 564, 542, 523 | 1.17, 1.14, 1.10 | 435, 416, 423 |
| | `a9bc552` | 406, 399, 394 | 525, 516, 507 | 545, 536, 520 | 1.15, 1.05, 1.03 | 434, 407, 407 |
| 8,333 a second, 12 s | 0.2.0 | 508, 504, 507 | 700, 645, 680 | 743, 670, 711 | 1.33, 1.31, 1.34 | 543, 531, 560 |
| | `a9bc552` | 495, 491, 448 | 640, 637, 565 | 669, 667, 579 | 1.33, 1.32, 1.28 | 519, 588, 542 |

| | 0.2.0 | `a9bc552` |
|---|---|---|
| Seconds from the kill until the wiped one votes | 5.8, 5.5, 4.4 | 4.5, 4.9, 4.7 |
| Until it is ready | 6.7, 6.5, 5.3 | 5.6, 6.1, 5.5 |
| Seconds that the cores waited for their host | 8, 3, 4 | 1, 2, 20 |

- **An empty disk returns as soon as before.** The worst region's p99 stayed near the quiet one, where 0.2.0 had 940 and 1,154. The network
  had only about 15 s of load in its history.
- **At 8,333 a second, the highest step tried, all three runs lie below the range of 0.2.0**, two of them narrowly.
- One run's p99 was about 80 ms longer in the ramp and at 2,500 a second, on a quiet host. We did not find out why.

### Again at `42b7eb8`

After the changes to lanes and snapshots, `trouble` and `wipe` ran three times on 16 validators. It was another machine, and 0.2.0 did not run beside them, so small differences from the tables above mean little.
All 24 loads had no unserved deployment and a clean audit.

| Load | p50 | p99 | Cores a validator |
|---|---|---|---|
| Cold | 405, 403, 400 | 606, 603, 572 | 0.91, 0.92, 0.88 |
| Quiet | 396, 400, 397 | 525, 528, 526 | 0.66, 0.66, 0.65 |
| Flood at all | 419, 408, 405 | 599, 635, 561, or 1.14, 1.20 and 1.07 times the quiet one | 0.94, 0.85, 0.86 |
| Flood at one | 408, 395, 397 | 524, 512, 517 | 0.66, 0.60, 0.63 |
| Burst | 461, 454, 443 | 590, 572, 579 | 1.22, 1.21, 1.15 |
| 5 killed | 482, 481, 473 | 706, 744, 710 | 0.61, 0.63, 0.58 |
| One wiped, which voted after 5.0, 4.8 and 4.3 s | 401, 404, 395 | 535, 536, 529 | 0.80, 0.78, 0.74 |

Nothing was done for the wide flood, so we put its better ratio down to the machine.
