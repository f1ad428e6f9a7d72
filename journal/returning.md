# Coming back under load

## The problem

On 300 real validators with about a core each, 62 of 98 that had been killed for 30 s were still out a minute after their start. At full size one with its disk needed 408 s after 20 s away.
[Those runs](real-machines.md#a-regions-return) blamed a slow replay, the compilers, and 25 s of handshakes.

**A return is a race, and what counts is the margin.** If following the network takes 0.7 of a core, a replay closes the gap at 0.4 s a second at best. A compiler that takes a third of the core makes that nothing.
So the gap must be small before the replay begins, and the replay must have the core.

**Method.** 13 validators with 2 million purses and the reference delays, at 833 a second, on one machine. Four are killed, and started together, each on a core of its own and each with another build.
A validator there needs about 0.7 of a core, a little more than on the cluster. The cores were reserved, but the machine was busy, and the same build varies by a factor of 1.5 from core to core. Times are from the start of the process until it admits deployments. These loads were not audited.

## The roofline

CPU-seconds for a return at 2 million purses, after any absence.

| | Floor | Why | Before | Now |
|---|---|---|---|---|
| The JVM, and classes | 0.7 | With the trained cache | 0.6 to 0.8 | 0.6 to 0.9 |
| Links, at 300 | 1.0 | 299 cold handshakes against `Mirrors`, on the loop | | 1.0 to 1.2 |
| The quick compiler | 1.5 | About what runs | 5.2 to 8.1 | 1.9 to 2.4 |
| The optimising compiler | 2 | Hashing, and the hottest of the rest | 7.3 to 8.7 | 2.4 to 3.1 |
| The vectors' warm-up | 0 | | 2.3 to 4.1 | 0 |
| Fetch, replay and the present: the loop and the workers | 4.5 | 80 MB hashed and written, and about 6 s of traffic | 14 to 18, unfinished | 6 to 11 |
| **In all, at 13** | **9** | | **34 s and more** | **8 to 20 s** |

The floors are estimates, for a core of middling speed. The rows are from a few runs of each, and leave out the quickest.

## What each change gains

Seconds until it served, after 25 s away, with one change undone at a time. Builds took the four cores in turn.

| | Runs | Mean |
|---|---|---|
| **All changes** | 7.9, 8.2, 12.7, 16.2, 17.1, 20.3 | 13.7 |
| The same, wiped | 12.6, 12.9, 15.1 | 13.5 |
| With eager compiling | 18.4, 26.1, 26.8, over 30 | over 25 |
| The optimiser gives way only once it serves | 11.4, 12.3, 20.4, 21.5, 24.6 | 18.0 |
| Every certificate verified | 11.8, 15.1, 18.8, 20.0 | 16.4 |
| The vectors warm up at the start | 12.7, 14.8, 17.6, 18.3 | 15.9 |
| Before any change, 25 or 30 s away | 34.0, over 35, over 35 | |
| Only the changes to fetching, the same | 34.6, over 35, over 35 | |

**Only the eager compiling stands clear of the noise.** The next three lean the same way, and each removes CPU time that can be counted. The changes to fetching gain nothing at this size, where 30 s were already 600 cuts and a third of the peers is five.

- **Eager compiling was quadratic.** `AOTCompileEagerly` queues every trained method, and the JVM scans its whole queue to pick each. `perf` had half of the quick compiler's time in `select_task`. It was [added](warm-up.md) for a start that is followed by idle seconds, which a return never has. A new network's first 2 s of load lose by this.
- **The optimiser gives way once the replay begins, and not before.** At nice 10 from the start a return took 16.3 s, and at nice 5, 19.4 and 15.0, against 9.5 and 9.2 when it was lowered after the fetch. Execution then took 4 to 5 s in place of 1.7, presumably since SHA-256 is fast only once it is optimised. With the quick compiler alone, on 0.63 of a core, execution took 10 to 12 s against 5.
- **Certificates are skimmed** until the validator votes: four of a kind a second. In `tools/forecast 300 833 8 2 standard return 1`, on cores half as fast, 82 of 99 were ready after 4 s and all after 5, against 46, and all after 6. The others' worst p99 was the same, about 790 ms.

**The JDK-internal call that loads the Vector API stays, on weak evidence.** With `--add-modules` in its place, and a cache trained that way, twelve returns took 15.2 s on average against 13.7 for twelve without, with a standard error of 1.4 on the difference.
The cache shrinks from 57 to 44 MB, since it holds no linked classes, and a start with 299 links took 4.8 CPU-seconds against 4.5 (three each). Drop the call once the API leaves incubation, or if a JDK breaks it.

## Fetch or replay

The network moves on during either, so a fetch wins exactly when the replay would take longer to cover today's gap than the fetch takes. `BreakEven` times the replay for 2 s, and charges a fetch 10 s, since it also loads its servers and leaves receipts to fetch.
A warm validator that was cut off replays 40 cuts a second or more, and mostly needs no fetch. A cold or large one fetches from 64 heights on. The old mark of 600 was two minutes at full size, where cuts come five a second.

Three things kept a fetch from leaving a small gap.

| Was | Is |
|---|---|
| It waited for a third of all links, and for that many to offer one height | Four peers, for the first try. The snapshot is certified, so they can only waste time, and the old rule of pace bounds that |
| A peer held one view, and offered it for 20 s while anyone read it. A region's latecomers got a stale one | A new one every 2 s while anyone asks, offered for 4 s |
| A view ended after 60 s, since it keeps old nodes in memory | After 10 s it is written to the log, with no sync, and served from there |

Serving the restart points was the other candidate. They cost no memory, but are 6 to 16 s old when they are saved, and each second costs two or three of replay.

## On 300 real validators

At `10908b19`, at the peak, 97 were killed for 30 s, a whole region among them. One run, read from their logs, in seconds from the restart: the least, the median and the most.

| | 89 with disks | 8 wiped |
|---|---|---|
| The first fetch begins | 5, 7, 9 | 5, 5, 5 |
| Linked to 200 | 9, 11, 14 | 7, 8, 9 |
| **Serves** | **19, 25, 33** | **27, 32, 35** |
| Has all old receipts too | 22, 35, 42 | 78, 83, 91 |

The last had taken 74 to 95 s. The target of 40 s without disks is met, and that of 20 s with them is not. None of 153 fetches failed, and 56 validators fetched twice.
The first fetch took 5 to 10 s for about 55 MB, while the one log that I read through showed a fifth of its core idle. I take it that pieces took over the 350 ms within which the window grew. That limit is now 750 ms, which that run did not have.

## At 20 million purses

Four validators with 300,000 open auctions and escrows, a state of 1.07 GB, half of the bids on old auctions. The page cache was not capped. Single runs.

| | 20 s away | Wiped |
|---|---|---|
| With the above | Not back in 70 s. The fetch took 54 s, with the core 60% idle | Not back in 70 s. The fetch took 55 s |
| A window that grows from 16 pieces to 128, and a chunk's cold reads overlapped | 45 s, from a cold disk: 164 MiB in 10.6 s, and 27 s of replay | 57 s: 1,074 MiB in 25 s |
| A second fetch if the first has halved the gap | 42 s, from a warm disk: 8.8 s, 7.4 s, and 16 s of replay | |

**Changes take as many round trips as the whole,** since every one of 5,120 chunks has some. That, and not bytes or hashing, set the first row. It also makes a second fetch nearly as long as the first, so the third row gains little or nothing.
The target of 20 s is missed here. These validators need 0.8 of a core to follow, and a cold one replays 28 cuts a second against 20.

When all four were killed and started from cold disks, three served after 19 to 28 s, in four runs, and the last after 25 to 40. About 5 s go before the ledger is open, and the rest on replaying up to 16 s of cuts and a dozen new ones, with cold pages.
Lowering the compiler after 3 s of replay was meant for this, and made no difference that could be seen: 20 and 28 s with it, 19 and 24 without, on different backlogs.

## Not built

| Idea | Why not |
|---|---|
| Cheaper handshakes, or resumption | They are native already, and 299 cost 1 s. On an idle network all were linked 2.5 to 4 s after the port opened. So the 25 s were probably a starved loop, among five busy threads |
| No signatures in a replay | The checking thread was 6 to 8% of a return. A final block may hold invalid entries, which every validator drops. So a replay that trusts them must be undone when the hashes differ, and one liar could make it so every time |
| No block signatures in a replay | About 3%. A block's id does not cover its signature, so we could archive a false one, and be blamed for serving it |
| One hash and checkpoint for a whole replay | Each checkpoint holds its parent's hash, and so every height's state root. Nothing could be checked against a certificate |
| History after serving | The bulk worker was 4 to 6%, the scrubber included |
| Saving more often | Saves set the p99 at 300, and with a fetch the age of the restart point hardly matters. It would help only after a power cut everywhere |
| Heights for each entry, to send only those | Bytes were not the limit |

## What went wrong

- **A window that shrank when pieces queued here** stopped asking for seconds on a slow core, and the servers let the view go. `SlowFetchTest` found it. Such a queue now only stops the growth.
- **Four liars could answer first with a true but old snapshot,** and leave any length of replay. One reader could hold every view open, and keep new ones from others. Both were found by reading, and are in `FarBehindTest`.
- **A fetch that ended before the network's height was known** divided by zero, and halted a validator that was joining a committee. The test of a handover found it.
- **After damage, a fetch was appended to the damaged file,** and had to be done again. A test had passed by the luck of a draw.
- **The forecast showed a stall of 1.4 s as a region started.** It was the rig, which charged their logs' replay to whichever core had run last.
- Every start hashed and decoded the whole list of first balances, 800 MB for 20 million. No run showed it, since test networks derive their purses.
