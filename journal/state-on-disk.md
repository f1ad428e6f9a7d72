# The store on disk

Snapshots have since become [logged changes](logging-changes.md).

## The problem

The whole tree lay in the heap, at 50 bytes a purse, and every minute all of it was copied to a snapshot file. A genesis of 8 million purses ran out of heap. The target is 20 million purses
and a million open auctions in 1 GiB, also when the page cache counts toward a cap of 1.5 GiB. The hashes had to stay, since released clients check balance proofs against them.

## What a cold key must cost

A cut at the peak has 42 deployments and touches about 130 keys. With 3 GB of state under that cap most of them are cold, and a cold read takes 150 to 450 µs. One after another that is
20 to 60 ms for each read that a key needs, in a cut that comes every 50 ms. So a key may need about one read, and a cut's reads must overlap.

| Design | Reads for a cold key | Why not |
|---|---|---|
| Every node of the old tree saved by itself | 3 or 4: the lowest branches alone are 245 MB at 20 million purses | Too many reads |
| A snapshot's chunk as the unit | 1, of up to 512 KiB | A minute's changes touch every chunk |
| A library for the entries, and our tree for the hashes | 1 for the entry, and more for its leaf's neighbours | Dearer than ours before it has hashed anything; see below |
| **A page: any subtree of up to 4 KiB, with no inner hashes stored** | 1, or 2 if its branch is cold | Chosen |

Pages and the branches above them are appended to a log and never overwritten. That fitted what was there: the `Disk` port only appends, so the simulator's torn writes and power cuts cover
the new store unchanged, and final cuts are already a write-ahead log. A snapshot becomes one pointer.

A record over 1 KiB is a node of its own. Otherwise a few thousand records of 32 KiB would have made every honest neighbour's write cost 200 KB.

## Against a library

Random updates of 128 purses a cut among 20 million, each read and then written, with a cache of 160 MiB. One run each, on a machine with a load average of 30 to 50 on 32 cores, which
about doubles every figure. CPU is the whole process's, collector and kernel included.

| | CPU for an update | A cut: p50, p99 | CPU to load the genesis |
|---|---|---|---|
| Ours, hashed to the root and saved every 200 cuts | 40 µs | 2.8, 43 ms | 25 s |
| RocksDB 11.8.1, not hashed | 27 µs | 3.5, 6.4 ms | 153 s |
| Ours, under a cap of 700 MB that counts the page cache | 83 µs | 10.8, 89 ms | 37 s |
| RocksDB under the same cap | 101 µs | 19.6, 82 ms | 158 s |

The run flatters RocksDB: it had no write-ahead log, and its updates all fitted one memtable, so it wrote nothing and never compacted. Ours wrote 3.7 KB for each. A tree on top of it would add at least one
more read and write for each key, and it cannot run in the simulator. Its p99 is better with memory to spare, since ours includes collections, in a loop that runs at ten times the peak.

## What each step gained

| Step | Before | After |
|---|---|---|
| Objects and pages in place of the arena, 2 million purses in memory, 80 a cut | 3.2 to 3.7 µs | 5.6 to 6.3 µs |
| Walking 32 paths a level at a time, so that cache misses overlap | 1.7 times the arena | 1.4 times: 3.9 against 2.7 µs. At 800 a cut, 4.3 against 2.4 |
| `posix_fadvise` for a level's cold nodes before reading any, under the cap | p50 23.3, p99 224 ms | 10.8, 89 ms |
| A full cache keeps only one page in 16 past the next commit | young pauses of 24.7 ms, 51 markings | 11.6 ms, 21 markings; the same CPU, and 6% more written |

**The small ledger pays about 1.5 µs a purse**, since a whole page is hashed where one leaf was. That is 0.2 ms in a cut at the peak. Keeping a page's four top hashes would win back about a third, for 12% more memory; it was [built later](roofline.md#what-each-change-gained).

I expected the last step to save CPU too, and at first took it for a failure. It showed only in the collector's log.

Threads for cold reads were the first plan. Advice to the kernel does the same with no second thread in the tree, and so nothing new for the simulator to miss.

## Cleaning

Each link records the oldest place below it. So the root knows how much of the log is needed, and the cleaner finds what lies in the oldest segment with no index and no counts of live bytes.
It moves three bytes for each that changes while the log is over 2.5 times the state. With 800 MB of purses the log peaked at 2.1 GB.

A sweep in key order was the other candidate. It needs no such field, but a segment is free only after two whole sweeps, which is four times the state on disk.

One bug was found by reading, before it ran. A walk that stops and resumes kept its cursors below a child that had meanwhile been evicted, and would have skipped unsaved nodes in the next child. Saving now checks that children are saved first.

## Restarts

Opening reads one root, and then only the pages that hold ids and programs: each link also records which kinds of record lie below it. That made the replay the whole cost, so a restart point is saved every 10 s.
The code that abandoned a slow load for a newer snapshot went.

Nothing is verified up front any more, since reading 3 GB at each start would have broken the target of 20 s. That let damage show late, which [the witness](fault-tests.md) turned into a halt. The state is now read in the background after a start.

## Fetching only what changed

Comparing chunks' hashes gains nothing, since a minute changes them all. Each link records the height at which its subtree last changed, so the asker names its height and the server leaves out the rest, in one round trip.
In the simulator, a validator that missed 40 payments among 250,000 purses fetched under a twentieth of the state.

Those heights are only hints. A subtree can change and change back between two versions that one validator fetched, and it would then mislead the next. So changes that do not add up are asked for again whole, and no one is blamed.

The unit is a page, so on uniform traffic a few minutes' absence still costs a large part of the state. Heights for each entry would send twenty times less, but the asker would have to read and rewrite the same pages, and that is the dearer half.

## Genesis

Twenty million balances in random order would read and write a page each. They are dealt into 1,024 groups by their keys, with full batches parked in the log, and each group is then inserted while it is in memory.
Four validators with 20 million purses were ready 26 s after starting, on the shared machine.

## At full size, on real machines

Sixteen validators with 20 million purses and a million open auctions and escrows found three faults that no small test had.

- **A snapshot doubled the cache** (`190b4a8`). Under load each slice of a save waited behind cuts, so a save took a minute, and its view held every node that the cache had let go. The heap reached 610 MB.
  Slices now make up for their wait, and a replaced node lets go of its saved children.
- **Every branch on a changed path dirtied a card** for the collector to scan (`e34d523`). Its gain was not measured alone.
- **The log was never cleaned** (`3a686a8`). The top of the writer's tree is only ever a copy of what a snapshot saves, and its oldest place began as "new", so the cleaner never looked below it. The tests had saved the writer's own nodes.
  The log reached 19 GB. Under the cap of 1.5 GiB that network could not hold 833 a second, and I first blamed the disks. With the fix it takes 6 GB, history included, and holds the rate.

At `dcb71bc`, on one core each, with half of the bids on old auctions. One run, in ms:

| | p50 | p99 |
|---|---|---|
| 200 a second, from cold | 497 | 1,072 |
| 400 a second | 548 | 1,056 |
| 833 a second for 465 s, page cache free | 685 | 1,492 |
| Then capped at 1.5 GiB, the first minute | 845 | 1,553 |
| and the second | 876 | 1,901 |

A validator took about 0.57 of a core, and held 601 to 737 MiB; one held 930. The fill, at 1,500 a second, had left 1,374 openings unserved, and the 120 bids on those in these spans went unanswered.
