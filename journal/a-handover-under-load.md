# A handover under load

## The problem

On 300 validators at 10,000 a second, one left the committee. The worst second's p99 was 8.0 s, 260 voted to skip the new leader, and a slow one ran old cuts for 52 s. Every earlier trial had 13 validators, or 100 payments a second and no cost for CPU.

## Where the seconds went

That run's logs were not kept. So the forecast learnt to hand over: `tools/forecast 300 10000 4 1 standard handover 1 cores=2 stolen=6 stolen-max=70`. Its links hold and drop frames as a node's do, and a move costs the loop 150 ms, as one real validator's did. **All times here are simulated,** in ms from the change's submission, and the clients never fail over.

| | Seed 1 | Seed 2 | Seed 3, on cores 1.3 times slower |
|---|---|---|---|
| The last cut is final | 420 | 400 | 360 |
| Half have moved; 97%; the last | 763; 1,427; 3,933 | 751; 1,932; 4,431 | 914; 2,186; 3,316 |
| The first leader has moved | 770 | 761 | 1,960 |
| Votes to skip it | **281** | 0 | **234,** and 221 for the next |
| The worst second's p99 | 3,253 | 2,698 | 4,902 |

There were three causes.

- **The epoch took the load for light.** So each small block went to the leader alone. The first cut went straight to all 299 with 208 KiB of them, which is 62 MB from one loop, and the next cuts were late. Lanes also began at their quickest pace.
- **All that had waited met one crew for each stream.** That is 0.7 s of traffic, where a cut has 0.07. In seed 2 it held a cut up for 470 ms.
- **The first leader is fixed,** and a tenth of the hosts are slow. Any later leader would have declined, or had a stand-in.

## What was changed

An epoch inherits the pace, and the last cut's list of who is up. The first crews are as many as the backlog needs. The first cut leaves its blocks to the relays. And all nominate the last cut's leader for the first term, with no roll call. These were not measured apart.

| After | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Half have moved; the first new cut is final | 661; 1,130 | 727; 1,270 | 1,073; 1,860 |
| Votes to skip the first leader | 0 | 0 | 0 |
| The p50 of the worst half second: before, after | 1,961, 1,414 | 1,811, 1,499 | 3,904, 2,430 |
| The worst second's p99 | 2,143 | 2,197 | 3,485 |

The load before the change ran for 3 s in the first table, and 2 s in this one. The slowest 1% now wait at doors that move late, which real clients leave after 1.2 s.

| For the first term | |
|---|---|
| A longer timeout | It helps a leader that is a moment late, and costs as much again for one that is down |
| Draw the leader from the last cut | A validator that starts from a snapshot's handover lacks that cut, and 0.8.0 would disagree |
| A stand-in after the usual roll call | Two round trips more |
| **Nominate the last leader** | Chosen. It takes one journey, while the blocks are still spreading, and a mandate proves itself to anyone. Its code is warm too |

If the last leader stops just then, that costs one skip. So can a committee of 12 or more in which some run 0.8.0, since those nominate no one.

## One that trails

| | |
|---|---|
| Move on at once, and leap across the handover | After a power cut everywhere all would leave the only cuts that lead to the last state |
| Land on the last checkpoint | A second way to end an epoch, and 0.8.0's followers would take that route for a lie |
| **Land just before it, and run the last cut** | Chosen. No argument changes, and the handover is made as ever |

It asks through the APIs, as it already did for the last cuts. Links that serve two epochs would need a new protocol. A validator that takes 0.6 s for a cut now moves on within 10 s, on twelve seeds.

On seven real validators that shared four busy cores, one was stopped for 92% of the time. It landed just before the last cut, and moved on 13 s after the others. Before the change that took 18 s, until about when the stops ended. One that was killed at the change, and started again, landed there too. Each is one audited run.

## On 300 real validators

One audited run at 10,000 a second, in which one left. Times are from the first validator's sight of the end.

| | 0.8.0 | Now |
|---|---|---|
| Votes to skip the first leader | 260 | 0 |
| Half have moved; nine-tenths; 99%; the last | the last took over 52 s | 0.12 s; 0.20; 2.8; 4.2 |
| The move itself: the median; the longest | | 61 ms; 361 |
| The worst second's p99 | 7,965 | **2,171 in asia,** and up to 1,743 elsewhere |

The last had 47 cuts to go. It knew of the end after 0.6 s, and landed just before the last cut.

185 showed `filling` from about 1.8 s after the end, for about 0.6 s at the median, and served meanwhile. The log does not say why. The likely cause is that all save the last state at once, four to a disk, and that a job of over a second counts as waiting for the disk. Other snapshots take turns.

## Left

A deployment that just misses the last cut waits for that cut to be final, run and certified, for the move, and then for a whole round of its own behind the backlog. That is about 1.4 s where 0.6 is usual, and [over 2 s for the slowest](bugs/handover-makes-payments-wait-twice.md).
To shorten it, the next epoch would have to begin when the last cut is final. But its genesis names the last checkpoint.
