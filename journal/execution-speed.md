# Is execution the limit?

**With three cores a validator, yes.** At 23,000 deployments a second on four validators, the executing thread is busy 77 to 88% of
the time, while the validators use 9 of their 12 cores. With 16 on those cores it is busy a quarter of the time, and the cores
are the limit. [Peers](peers.md) has the method.

## Where its time goes

Shares of `Ledger.apply` in `bench ledger`, by `perf`. A deployment takes 30 to 35 µs.

| | Share |
|---|---|
| The machine | 52% |
| of which interpreting | 6% |
| of which matching and publishing effects | 16% |
| of which turning terms into records | 10% |
| Writing and hashing the state tree | 23% |
| Intake and merge | 12% |
| Receipts and their tree | 7% |

Only the tree's hashing (12%) and its descent (7%) are above 4% by themselves. The rest is spread over first touches of cold objects,
on a machine where a cache miss costs 200 ns. **The goal of 100,000 a second is missed, and nothing here moved toward it.** It would
take a machine whose terms lie in flat arrays, and a state root that hashes less, which released hashes rule out.

| `bench ledger`, seeds 1 to 3 in no order, six runs at once on a quiet machine | A second | Median cut, ms |
|---|---|---|
| 0.1.0 | 30,629, 30,230, 31,798 | 12.6 to 13.1 |
| `a241c57` | 27,538, 27,288, 26,402 | 13.1 to 13.3 |

The median cut is 2% slower, and the mean 12%. Both builds collect about as often and as long, in pauses of 50 to 280 ms, but only
those that land inside a cut count. In two pairs on a busy machine, a cut's p99 was 23 and 65 ms before, and 178 and 174 after. That
probably explains most of the gap, but it was not shown.

JVM options did little. One run each at `abb7e7d`, seven at once:

| Options | A second | Median cut, ms |
|---|---|---|
| None | 27,292 | 12.0 |
| Huge pages | 31,073 | 12.3 |
| and compact headers | 30,865 | 11.6 |
| and G1, with a second core | 33,212 | 11.8 |
| and a longer allocation prefetch | 28,843 | 12.3 |
| and a young generation of 16 MB, to fit the cache | 26,944 | 15.1 |
| and the validator's limits on inlining | 26,027 | 14.0 |

Inside a validator, huge pages changed nothing (44.3 µs against 44.6), and full inlining saved 3% for nearly twice the compiler's
work. So the validator's options stay. A larger heap does help at high rates, since each young collection copies all that is in
flight: collecting takes 11 µs a deployment with the usual heap, and 5 with 3 GiB.

## Allocating less

Release 0.2.0 reached 30,000 in some runs and not in others. **The guess was that the collector copies the state's replaced pages. It does not:** the
tree reuses its blocks, and about 6 MB is promoted in a collection. Each of the 17 or so in the timed part takes 80 to 170 ms to copy 35 to 40 MB of small
objects: the terms of auctions that last a few seconds, their indexes, and the generator's own. The ledger made about 47% of the garbage, so about that
share of the pauses lands in a cut, which comes to a tenth of the time. The rest is cache misses, with no line above 7%.

Whole runs differ by a quarter, which hides any one change. So small ones were switched on for every other cut of one run, and neighbouring cuts
were compared. A switch that did nothing read as 0.2 and 0.7%.

| Change | Time of a cut | Kept |
|---|---|---|
| Fetch a cut's entries in batches before taking them in | -2.7% | Yes |
| Fetch the tree's paths without reading each page's length first | -1.5% | Yes |
| On one thread, hash records and receipts as soon as they are made | -1.3% | Yes |
| Size a cut's maps at once | -1.2% | Yes |
| Fetch each callee's contract and state in batches | -1.2% | No: it took 90 lines |
| Fetch less of a leaf for reading, and more for writing | +0.7% | No |
| No rope for a stack of one run, no tree for a channel with one term, no boxes in maps from serials, and no stored key for a term | Not timed alone. The ledger allocates a quarter less, by one sampled profile of each | Yes |
| Keep records' bytes in the tree's pages | Not built. Blocks are reused only at their own size, so a hog could fill each size in turn | No |

`bench ledger` on an idle 32-core AMD EPYC, the two commits in turn. All 30 runs ended on the same state hash.

| JVM options | Before (`0d26d6a`) | After |
|---|---|---|
| **The command's own** | 26,306; 30,549; 22,768; 32,512; 31,368 | **33,232; 33,523; 29,882; 33,567; 31,430** |
| With compact headers | 30,494; 29,741; 28,348; 29,793; 25,021 | 33,060; 33,400; 32,230; 36,964; 27,680 |
| All of a validator's | 25,613; 26,765; 23,935; 27,551; 28,110 | 28,541; 30,637; 32,240; 25,807; 30,005 |

The median went from 30,549 to 33,232, and the median cut of all runs from 12.4 to 11.4 ms. **The target is met in four runs of five, with little to spare.**
Some of that is luck: in three of the five, so few pauses landed in a cut that its p99 was about 21 ms, and in the others it was 98 and 115. With a validator's
collector, which pauses more often, the median is 30,005. The command's options were left as they were.

An earlier comparison, without the second and fourth changes, ran four benchmarks at once on eight cores each. It gave 22,123 to 28,391 before, and 26,153 to 28,733 after.
There, promoting after one collection gave 22,490 to 33,274, and with compact headers too 26,990 to 34,215.

## One thread against two

This is rules 3. [More cores](more-cores.md) tells what replaced it.

Running deployments in parallel was not built. Serial numbers, the shared budget of work and the hash of pairings all pass from
each deployment to the next, and released cuts must give the same hashes. What is pure can move: the hashes of the changed records,
and the receipts' tree. `9b87a65` offers those to a second thread in cuts of 512 or more. If that thread has not begun a job when it is
needed, the first does it. The ledger's tests apply every cut both ways, and compare the results.

Four validators at 23,000 a second, at `55925f5` with a room of 2 GiB, in turn. All six audits were clean.

| Threads | p50, ms | p99, ms | Busiest executing thread | µs a deployment |
|---|---|---|---|---|
| One | 267, 299, 293 | 513, 490, 521 | 77, 88, 87% | 32.6, 36.5, 37.8 |
| **Two** | 247, 254, 211 | 390, 409, 363 | 79, 80, 73% | 34.0, 34.3, 30.8, and 2.5 on the second |

The p99 is a quarter lower, for no more CPU. In one earlier pair at 24,000, two threads kept up (p99 748 ms) and one did not (4.3 s).

## What else stood in the way

- **Slower cuts.** Stretching cuts under strain helps 16 validators on 12 cores. With four at 27,000 a second it made cuts of 2 MB, and
  17,911 were answered against 25,990 without it. The door asks the ledger between two cuts, so it starved. A stretched cut now stops
  at 512 KiB, and four times as many may wait for the ledger.
- **The generator** spent half its time touching fresh memory as its heap grew: 263 µs a deployment, and 110 with a soft limit.
- **Copies.** Past the limit, each resent deployment scanned all uncertified receipts, which took a quarter of the loop. And the client
  ran out of connections, and took slow validators for dead ones. Mending both raised what ran, in one run at about 1.7 times the limit,
  from 263,000 to 315,000 of 686,000. Looking up copies in the history still takes a tenth of the CPU there.
