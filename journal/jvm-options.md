# A validator's JVM options

The heap's size and growth have since changed: see [sizing.md](sizing.md).

**The problem.** The collector and the compiler share a validator's one core, their pauses count toward the p99, and the
goal for memory is 400 MiB with 2 million purses.

**Method.** Four validators, each pinned to one core, with 2 million purses and no regional delays, under the freight
workload at 833 a second after a warm-up. The rows of one table ran at the same time, on different cores of a shared
32-core machine whose load average was 40 to 75. CPU times and memory repeat well there. Waits do not, so trust only large
differences. Each row is one run.

## The compiler was the largest cost

In the first 90 s the optimising compiler used more CPU than the loop. I had expected the collector to be the problem.
CPU seconds in a run of 78 s:

| `MaxInlineLevel`, `FreqInlineSize`, `InlineSmallCode` | Compiler | Loop | Execution | p99, ms |
|---|---|---|---|---|
| The defaults | 22.4 | 18.1 | 6.8 | 114 |
| 9, default, 1000, with huge pages | 15.6 | 17.3 | 6.3 | 102 |
| **6, 100, 1000** | 11.1 | 17.9 | 6.4 | 92 |

Less inlining lost nothing in `bench ledger` either: 11,100 and 11,500 a second, against 9,900 and 10,700. Warm-up still
shows: its p99 is over a second.

## The collector

About 130 MB are live, most of it the ledger's pages, and about 2 MB a second are promoted. I put that down to the pages
that each cut replaces, but the tree reuses its blocks. A [later profile](execution-speed.md#allocating-less), of `bench ledger`, found
that collections spend their time copying small objects: the terms of auctions that last a few seconds, and their indexes.
Runs of 150 s with a 32 MB young generation:

| | Peak resident, MiB | Pause, median and longest, ms | Collector's CPU, s | p99, ms |
|---|---|---|---|---|
| Serial | 581 and rising | 11, 16 | 2.3 | 94 |
| G1 | 317 | 11, 27 | 4.2 | 123 |
| Shenandoah, soft limit 256 MB | 408 | 0.1, 2.4 | 18.1 | 163 |

The serial collector was the first choice, and is cheapest (57c6405, "Halve the compiler's work in validators, and let a
devnet be deleted", still has it). But it grew the old generation toward the heap's limit without collecting it, and a full
collection, when forced, took 120 to 150 ms. A tight limit would bring that pause every minute or so, on all validators at nearly the
same moment, since they run the same cuts. Shenandoah's pauses are tiny, but on one core its concurrent work is a
pause by another name. Its generational mode, with no soft limit, reached 961 MiB.

G1 in that run was marking almost without a break, because its heap had shrunk to 200 MB. The options kept start it at
256 MB with 48 MB young and mark at 70%: **365 MiB, pauses of 14 ms and at most 25, no full collection, p99 109 ms.**

## Thread priorities

I expected a gain from running the door, the bulk worker and the compiler at nice 5, so that they would give way to the
loop. It was built (a5cdb79, "Add real links, threads and disks for a validator", with `-XX:ThreadPriorityPolicy=1`) and
showed none: p99 119 ms against 109 without. With a flood at one validator, and the compiler left alone, it was 1,082 ms
against 863, but the machine's load average reached 187 in that run, so it says little. The door already throttles its
sources, and used under 2 s of CPU in either run. So the priorities were removed. A second try, with the optimising compiler alone
and a full core, did gain: see [warm-up.md](warm-up.md).

## Higher rates, and coming back from them

Those options fixed the young generation at 48 MB and used one collector thread. At 13,000 a second that thread had the
validator paused for 41% of the time. Now the young generation is a fifth of the heap, the heap grows when collecting takes
too long, and a validator started with several cores gets a collector thread for each, up to four. At 12,000 a second three
threads each took 12%.

A heap that has grown stays grown: after a cold start into overload, one held 764 MB with 170 MB live. G1 shrinks only
after marking, and marks only when nearly full. `HeapTrim` asks for a concurrent marking once the burst is over.
After a burst it took a heap from 398 MB back to 256, with a longest pause of 43 ms, and the process from 562 MiB to 378.

## What grew over 30 minutes

Resident memory had risen by up to 16%, to 470 MiB, and I looked for a leak. There is none. In 30 minutes at 833 a second the heap after each
mixed collection stayed at 155 to 170 MB, and the JVM's native accounts did not move. After a full collection 140 MB were live, of
which 128 were byte arrays, mostly the ledger's pages and the copies that a snapshot pins. **Resident memory is the committed heap plus about 118 MiB.**
Validators at 256 MB held 375 MiB, and one whose heap had grown to 299 in its first minute held 407 to 427 throughout.

Any size of heap was stable. G1 marked at 70% full and then shrank until it was 70% full, so it gave back next to nothing. `HeapTrim` did not
step in below 320 MB, nor while there were more than 25 collections in 20 s. Now it trims any heap above the first size whose old
generation is under 65%, if collecting takes at most 4% of the time.

The opposite fault showed on 300 validators. After a flood 185 MB were live, just over the mark, and G1 marked every two or three seconds and
freed nothing, for 3% of the core when quiet and 8% in a flood. The heap grew only at 80%. Marking and growth now both begin at 75%. At 1,900 a
second that took the markings in three minutes from 35 and 38 to 18 and 21, and their CPU from 1.75 s to 0.95 in 103 s (two validators of each kind in
one network). Regions of 2 MB halved the collections that large arrays set off, but saved only 0.2 s more, and were not kept.

At `207b315`, four validators on one pinned core each carried 833 a second for 30 minutes, with a p99 of 468 ms, none unserved and a clean
audit. Read every 10 s from minute 2 on, they held 372 to 391 MiB, and the peak was 393. The means of the six periods of five minutes were
378, 381, 383, 383, 383 and 383. That is one run; an earlier one, with marking still at 70% and no pinning, held 360 to 386.
A validator among 300 has more live data, and was not measured for 30 minutes.
