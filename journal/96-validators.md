# 96 real validators, after the path was rebuilt

[Three questions](heavy-loads.md#questions-for-96-real-validators) needed more than one machine. Commit `c437f179` ran on 24 virtual machines of 8 cores, four validators to each with two cores of their own,
and 2 GB of disk each. The regions had the reference delays, and one more machine each for the load. Cuts were sized for two cores, and receipts were full. Each figure is one run, and times are in ms.
Each region's record was audited by itself, and all twelve audits were clean. It cost 73 core-hours.

| p50, p99; the worst second's p99 | us-east | us-west | europe | asia |
|---|---|---|---|---|
| Plain, 833 a second for 120 s | 366, 398; 443 | 365, 403; 499 | 360, 392; 434 | 453, 486; 555 |
| Services, 10,000 a second for 120 s | 445, 571 | 436, 583 | 457, 716 | 530, 654 |

**The second run ended badly.** In its last second all disks [were full](bugs/small-disk-fills-at-a-high-rate.md), and 8,672 of 1.2 million went unserved. They count in its p99s, as waiting for ever.

## What a member spends

At the peak a validator used 0.30 to 0.42 of a core, and most 0.33. At 10,000 it used 0.92 to 1.11 of its two, and no thread over 0.30. We did not look for the rate at which it fails, since the disks had no room.

| µs a deployment, on one profiled validator | Plain, 833 | Services, 10,000 |
|---|---|---|
| Votes and blocks' signatures | 144 | 11.7 |
| Links and the loop; syncs | 116; 10 | 9.2; 0.9 |
| Deployments' signatures; decoding | 24; 18 | 13.6; 8.2 |
| Contracts; intake and merge | 63; 23 | 10.4; 10.2 |
| The tree, and saving it | 30 | 13.9 |
| Receipts and history | 15 | 6.1 |
| Admission and HTTP | 23 | 6.8 |
| The collector; the compilers | 17; 137 | 2.6; 2.3 |

The first column adds up to half as much again as the kernel counted for validators with no profiler. Attaching it makes the JVM compile again, so take that column for its proportions, and without the compilers.

## A term's end

The peak's run passed at least two, and no second's p99 was over 555. Its slowest 2% had spent about 30 ms more on the way to a cut, and none more in certifying. So the spike that 0.5.0 showed on 300 validators of one core did not appear.
This does not say which of the second core, the smaller committee and [stand-ins](stand-ins.md) removed it. The measured part began after cut 1,024, so the very first change of leader fell in the warm-up.

## A third dies, and returns

At the peak, all of us-east and seven of us-west were killed, and started again 30 s later with their disks. Figures are over all regions, from 98% of the records' lines. None went unserved.

| Seconds | Each second's p50 | Its p99 |
|---|---|---|
| Before | 374 to 379 | 473 to 491 |
| The first three after the kill | 495 to 498 | 815, 785, 681 |
| While they were away | 482 to 521 | 582 to 685 |
| The 6th to 8th after the start | 541 to 572 | 756, 740, 789 |
| From the 15th on | 368 to 388 | 474 to 495 |

Each machine's were ready 11 to 17 s after its start. One of them, by its log, took 3 s to open its state, 2.2 s to fetch 4 MiB of changed keys, and 2 s to catch up, and then 5 s more for old receipts.

**A wrong guess:** we expected links and pairings to grow with the committee until they crowded out the load. At 96 they are a fifth of the cost at 10,000. Whether that holds at 300 is still open.
