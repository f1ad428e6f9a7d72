# The loop: frames, pairings and cold code

**The problem.** On 300 validators at 10,000 a second the loop took 30% of a core, and on four it was over a quarter of a validator. The aim was to halve it. **That was missed.** What follows saves about a sixth on four, and by count under a tenth on 300.

The machine was shared, its load average was 35 to 150, and its host stole up to a third. So counts come from `tools/forecast`, and real times are single runs.

## The floor

| Each validator, a second | Four | 300 | Each takes about |
|---|---|---|---|
| Cuts | 11 to 20 | 15 | |
| Pairings; votes signed | 3 a cut; 3 a cut | The same | 0.8 ms; 0.15 ms |
| Syncs | 2 a cut | The same | 0.1 ms of CPU |
| Frames in, and as many out | 240 | 834 | 35 µs out. 27 in, or 110 and more with a wake |
| Of those: bundles; copies to crews; votes, sums and certificates | | 276; about 190; about 300 | |
| Others' blocks, each with a signature | Up to 150 | About 2,600 | 10 µs in a vector, and 45 alone |
| Ticks | 50 | 50 | 0.3 ms, as they were |

On four, pairings and signing were a quarter of the loop's samples, the door's books another, ticks a tenth, and sockets and TLS a seventh. On 300, consensus's own Java is about a seventh, by a profile of the forecast. Frames and pairings alone are over 100 ms a second there, so a half was not to be had without another protocol.

Whatever runs once a cut or a tick is optimised only [after 16,384 calls](cost-of-0.8.0.md). Until then each stream is a dozen objects and calls through cold tables.

## What was kept

| Change | By itself |
|---|---|
| **Flat ticks and blocks.** No streams in a quiet tick. A lane's blocks lie in two arrays, where each was in two maps. A lane counts what is owed every 100 ms, not every 20 | Three forecasts, with faults, printed the very same figures. Not timed apart |
| **Logs encode blocks as they write them.** The loop had copied each payload four times, into two arrays for each cut | Two copies in all, on the threads that sync, and 620 bytes less allocated for a deployment. Counted, not timed |
| **One block for each cut,** in a busy committee under 12. See below | Frames fell from 238 to 192 on four, and from 670 to 515 on seven |
| **Finalizations ride** with the next pairing, in the same committees. See below | Two sums of the same voters take 1,150 µs, and of other voters 1,540, where one takes 1,060. On a real network 85% of finalizations were put off |
| **A crew's later members verify only if their turn comes** | About 150 lone signatures a second fewer on 300, by count |
| **A large cut's short sums go only to those who ask** | On 300, with the row above and full receipts: 834 frames to 813, and 546/749 ms to 539/754. An earlier trial gave 796 frames, since bundles vary as much from run to run |
| **Links share one buffer to read into.** Each read had cleared 32 KiB | 1.7% of the loop's samples on twelve |

| Together, on real processes, with no start-up cache | Before | After |
|---|---|---|
| Four on a core each, at 4,000 service calls a second: the loop, in ms a second | 203 to 222 | 171 to 185 |
| — the thread that runs cuts, which was the same code | 246 to 260 | 241 to 246 |
| — cuts in the whole run; p50/p99 | 931; 694/1,727 | 1,253; 654/1,279 |
| Four of each in one network of twelve, overloaded, with short receipts: the loop over the thread that runs cuts | 1.17 to 1.40 | 1.13 to 1.23 |

The loop's figures include the door's books, which did not change. The newer run on four and the mixed one were audited, and were clean. The last row is within the noise.

### One block for each cut

A lane made a block every 20 ms, which then waited at the leader for a cut. Each cost three peers a wake and a lone signature. A lane knows when it saw the last cut, the gap between cuts' times, and its round trip to the leader. So it can send one block that arrives 10 ms before each cut.

| Forecast, p50/p99 | Before | After |
|---|---|---|
| Four of one core, 5,000 a second | 514/707 | 522/722 |
| The same at 9,000, overloaded | 2,715/4,511 | 2,610/4,187 |
| Seven of two cores, 9,000 | 390/539 | 392/558 |

A miss costs a whole cut, so it is only for a validator that runs cuts for a fifth of its time. With crews it was not tried: all of a region's blocks would reach one forwarder at once, and cuts would overtake more of them.

### Finalizations that ride

[An earlier entry](cost-of-a-cut.md) turned down two ways, each for a good reason. Waiting to verify several sums together delays every round. And taking first-hand votes as final leaves timeouts, short receipts and restarts with no certificate.
Together they have neither fault: the cut runs at once, and its certificate follows with the next one. `Rider.java` has the argument.

**It would not do for a notarization.** Suppose that A and B vote for a cut, C votes to skip, and the liar D sends A alone a vote with a false signature. If A then votes to finalize, it may never skip. B and C can get neither certificate, and the view never ends.

## What failed

| Tried in a forecast of 300, from 543/762 and 796 frames | Wait | Frames |
|---|---|---|
| A crew's first member serves two views | 543/762 | 800 |
| It gathers for 26 ms, not 20 | 550/740 | 777 |
| Both | 549/767 | 755 |

I had expected a third fewer bundles from either. My guess at the first is that the list of who is present changes with most cuts, and the turn with it. Neither was worth milliseconds.

Netty's buffers with no cleaner, and its timer descriptor in place of a timeout for each wait, were both lost in the noise of `LinkBench`.

**Short sums on request, for small cuts too,** failed `ElectionTest.aStandInsFirstCutTakesWhatHasWaitedAndNeedsNoFetch`. Fewer frames shift the simulator's random numbers, and that test [holds only for its seeds](the-wait-on-real-machines.md#tests-that-hold-only-for-their-seeds). So small cuts are left as they were.
A trace of it showed two real delays. Voters ask a sponsor that was drawn from among the silent, and wait 300 ms. And a region whose crews were silent fetches the stand-in's first blocks from the leader.
Mending both took four of eight seeds under the bound, from two. Four stayed at 1.5 s or more, so it was left out.

## What stands in the way

**On 300, frames.** What is left is each guard's price: two relays for every certificate and cut, and five members in every crew. Dropping the second relay's copies would save about 60 frames a second, and let one liar starve half a region.

**The wait.** No avoidable milliseconds were found in ordering. In the forecast, 162 ms from a block to its cut are about 100 of wire, 32 of waiting for a cut at a pace of 64 ms, and the gathering that gives other regions' bundles their lead. The pace returns to 50 ms only as running cuts gets cheaper.

**On four, the number of cuts.** A cut still costs two pairings, three signatures and two syncs. A cheaper ledger makes the pace quicker, and so brings more of them.

## Left

A model tester read the riders, and found them safe. By its reading, a cut can now run and have its short sum before its finalization is made, and `Validator.onFinalization` does not look for waiting clients. So in a busy committee under 12, a short receipt may wait for the next cut or sum. It was then [shown in the simulator, and mended](bugs/short-receipt-waits-for-the-next-cut.md).
