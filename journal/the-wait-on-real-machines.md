# The wait at 10,000 a second, change by change

**The problem.** On 300 real validators of two cores the p50 was about 615 ms, against a target of 550 and a floor of about 400. Real hosts differ from minute to minute by more than any one change gains, and the simulator has no door and no scheduler.

**The method.** The simulator picked the candidates. Then one run on 96 real validators of two cores switched them on one after another by the wall clock, ten seconds each, three times round. So all had the same hosts and the same ledger.
The load was the freight workload's services. All eight audits were clean, and nothing went unserved in those rounds. The median host had 2% stolen and a quarter idle.

## On 96 real validators

The trial build was `b25f1fbb`. Each row has all above it. Times are in ms. A stage is the median validator's mean.

| | p50 of each round | p50, p99 of all three | Lane | Run | Certify | CPU, % | Kept |
|---|---|---|---|---|---|---|---|
| Before | 695, 675, 625 | 665, 1,170 | 14 | 55 | 146 | 110 | |
| A door closes at 200 ms behind | 720, 680, 655 | 685, 1,050 | 19 | 63 | 154 | 116 | in part |
| Busy lanes' blocks sooner, and early sums of results | 665, 620, 615 | 630, 960 | 12 | 60 | 117 | 114 | yes |
| Checks and history at nice 5 | 650, 605, 575 | **610, 900** | 11 | 54 | 117 | 114 | yes |
| A pace that slows only from 70% busy | 665, 615, 600 | 625, 960 | 10 | 59 | 122 | 119 | no |
| Slices of 0.3 ms for the loop and its syncs | 660, 625, 815 | 675, 1,340 | 10 | 73 | 133 | 123 | no |
| Checks at nice 10, and the API at 5 | 630, 630, 625 | 630, 1,075 | 11 | 61 | 125 | 118 | no |

The run grew quicker as it went, by about 25 ms a round. In each round the first row came last, which flatters it. Snapshots fell into some rows more than others, so a difference under 20 ms proves little.

**Busy lanes.** All lanes made a block every 100 ms, but six of a region's 75 carry half of its load. The gap now shrinks with what waits, so a lane with four times the load makes twice the blocks. The door gathers only until the soonest moment for a block.
Over all deployments the lane's stage fell from 32 ms to 12. The forecast had missed this, since its doors were more even than the workload's. They now follow the workload.

**Early sums.** A relay sent nothing until two-thirds of its region had signed a result. Members end a cut at very different times, and a few of a slow region often complete the quorum. Now it sends what it has every 10 ms. Certifying fell from about 150 ms to 117, for 2 more sums a second from each validator.
It is only for large cuts: small ones end together, so there it would only cost frames. The trial had it for all.

**Priorities.** The thread that runs cuts waited for a core over half as long as it ran. A block's check has the 200 ms of its ordering to spare, and history is written after the answer. Giving way took 15 to 40 ms off the median in each round.
[An earlier try](jvm-options.md#thread-priorities) on one core had shown nothing, so one core is left as it was.

**Doors.** A validator took deployments until it was 750 ms behind a quorum. Then it said `busy`, so its clients came straight back, and after two such answers they were retries, who wait for room. In the trial it said `behind` from 200 ms, so that clients stay away for up to a second.
The p99 fell by 140, 160 and 10 ms in the three rounds. The median gained nothing.
**Only the new answer was kept, and the limit is 750 ms again.** A door's own questions queue with the cuts, so a slow ledger put a door over 200 ms behind, and `RunningHandoverTest` holds that it stays open then.
The run on 300 below still had 200 ms, and turned away 25 submissions a second of 10,000 for it. The answer alone was not measured.

## On 300 real validators

One run of five minutes, with all that was kept, and clean audits. **The target of 550/800 is missed:** the wait was 635/985, and none of 3 million went unserved. It was about 40 ms at the door, 25 in the lane, 380 in ordering, 90 in running and 131 in certifying.
The median host had 1% stolen and a quarter idle. Its `execute` took 40% of a core, where that of [the run before](full-load-faults-on-real-machines.md#the-second-round-of-runs) took 34, so the two do not compare. The best ten seconds had 575/780.
What is left is mostly the time that a cut takes to run. It counts at the door, which asks the ledger between cuts, then in the run, and again in the pace, which was 12 cuts a second.

## In the simulator

300 validators of two uneven cores, one run of 4 s each. Waits are p50/p99 in ms, and differences under 10/40 mean little.

| Alone | From | To | The loop |
|---|---|---|---|
| Busy lanes sooner, from 3 deployments waiting | 574/801 | 560/762 | 33% to 34%, for 13% more blocks |
| The same from 1.5; from 1 | | 558/762; 558/769 | 36%; 37% |
| Every lane every 50 ms | 575/755 | 575/771 | 34% to 40% |
| Early sums, for all ballots | 575/755 | 568/763 | The same. Only certifying gained |
| A pace that never slows | 600/811 | 575/755 | 30% to 34% |
| Bundles every 10 ms | 575/755 | 570/750 | 35% |
| A crew that tells the leader of blocks after 4 ms | 575/755 | 576/768 | Five times the fetches |
| The collector's pauses 1.5% of the time, not 4% | 575/755 | 536/695 | |

The simulator was wrong twice. It put the pace first, which on real hosts cost 5% of a core and gained nothing. And it saw a quarter of what early sums gain, since its members run cuts too evenly.

| As built, at 10,000 a second on two cores; one run each | |
|---|---|
| 300 validators | 550/752 |
| The same while a third pass on no blocks, on two seeds | 603/1,395 and 648/905. All is carried |
| 1,000 validators, before early sums | 661/922 |

## Other rows, on too few cores

These ran on six cores of a busy machine, with their generators. Each is one run, with a clean audit.

| | Result |
|---|---|
| 4 of one core, offered 19,500 plain a second for 60 s | 4,952 carried, or 0.76 of the 6,500 aimed at. The usual wait was back in the fourth second. The generator was 238 ms late |
| The same at 833, beside a hostile flood | The worst second's p99 was 1,635. But only 37% of the 10,000 a second were sent |
| 4 that share the cores, from 1,800 services a second to 6,000 at once | 412/562 over the next 25 s |
| The same from 3,000 to 10,000, which is more than those cores carry | 4,508/26,840, with a late generator. It says nothing of a surge within the limit |
| 12 that share the cores, at 833 plain a second | 524/778 and 700/1,235, with 0.7.0 between them at 466/662 and 539/1,015. All were short of CPU, and another network shared the cores in the last run. **This release was worse in both pairs,** for no known reason, so "no worse" is not shown. Sixteen do not fit |

## What else failed

| Tried on one busy machine | Result |
|---|---|
| A young generation of up to 60% of the heap, on one core at 6,000 a second | The collector took 3.5 to 4.1 µs a deployment against 3.7, and the longest pauses were 250 ms against 100. Real hosts were paused for about 2.3% of the time, so there was less to gain than the model's 4% |
| No assistant on two cores, at 13,000 a second | No less CPU, and cuts took up to 7 ms longer |

## The brake sheds no more than the slowest survivor needs

With exactly a quorum left, doors shed much while the median survivor's `execute` was a quarter busy. In two runs on 96, with 31 killed, 5,500 to 5,800 a second were carried.
Both times some needed host had 3% of its time idle and ten cuts waiting, and its cuts took 155 ms where the median's took about 50. It never waited for work, so the network carried all that it could run.

In the second run that host's two cores went to running cuts (64% of a core), the loop (29), history (15), checks (11), the compiler (8) and the collector (6). The kernel and the test's tunnel had a fifth of the host, and 17% was stolen.
Only the compiler's and history's shares could wait, and history's not for long. With the new priorities that run carried 5,829 and 6,228 a second in two spans, against 5,441 in the span before. That is within the noise.

A slow survivor could sign results on the word of over a third, without running them. That is a new rule, and [the bound on the ledger's queue](binding-finality.md) rests on a quorum's having run what it signs. It was not built.

## Tests that hold only for their seeds

With early sums for small cuts too, three fault tests of consensus failed. Over twelve seeds each was as marginal without them:

| Seeds that pass | Without | With |
|---|---|---|
| `ElectionTest.aStandInsFirstCutTakesWhatHasWaitedAndNeedsNoFetch` | 4 | 1 |
| `HealingTest.thoseWhoRejoinLinkByLinkCostTheOthersNothing` | 10 | 10 |
| `CrewsTest.aThirdThatPassNothingOnDelayFewBlocks`, by its p99 | 11 | 9 |

Their cuts are small, so they now run as before, and no test was changed. But the first one's bound of 1,250 ms is not what the system does: its first receipt comes after 1,130 to 1,830 ms, and 1,320 at the median.
