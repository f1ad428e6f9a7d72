# Logging changes, and writing pages only in rotation

## The problem

A snapshot was every page that had changed in ten seconds, with the branches above it. A balance of 8 bytes cost a page of 1 to 4 KiB, so the state's log took 2,000 bytes a deployment at 3,000 a second, and more at the peak.
A save also held a view open for 2.5 to 8 s, in which the writer copied each page that it touched. Those copies were two fifths of the tree's allocation, and all of them survived. Every validator saved the minute's snapshot at once, in slices on the thread that runs cuts.

## The options

| Design | Verdict |
|---|---|
| A chain of deltas for each page | Every saved root stays whole, but each key still rewrites the branches above it: about 1,600 bytes a deployment by calculation, and a cold page costs two reads. Not built |
| A log of each cut's changes | Simplest, but a hot contract is logged at every cut, and serving one chunk of a snapshot means reading the whole log. Not built |
| A base saved through a view, rarely | Keeps the copying, for longer. Not built |
| **Merged, sorted runs of changes, over a base that is written in rotation** | Chosen |
| The same with the nodes in flat arrays | See [below](#flat-arrays). Not built |

A **run** is what changed since the last save, or the last 4 MiB, with each key once, in small frames by key. A **base** is written a few chunks at each commit, straight from the writer's tree, so its chunks are of different heights.
Its hashes agree with each other, and the runs since its beginning make it the state again, since a change gives a whole value. A **version** names a base, its runs, and an outline of the large branches, from which the manifest comes.

- **Crashes.** A version names only what lies before it, and a snapshot's file is written only once that is synced, as before. Opening compares the replayed root with the certified one.
- **Older logs** are a base with no runs. Nothing is converted, and such a version is still written with the same bytes.
- **State larger than memory** evicts pages as before. Those bytes count toward the next rotation, so that a replay never meets many cold pages.
- **Serving a saved snapshot** makes one chunk's changes in a private copy of its base: 1.9 ms a chunk at full size.

## What each change gained

The store's calls were recorded from 50 s of `bench ledger` at 5,000 a second with 2 million purses, and played back with the processor's second-level cache emptied between a cut's phases. All builds ended at the same root.
The last 30 s count, and hold no rotation. One run each on a quiet core:

| For a deployment | Services: before | With runs | Plain: before | With runs |
|---|---|---|---|---|
| Bytes written | 1,467 | 267 | 1,558 | 397 |
| Saving, µs | 1.5 | 0.1 | 1.7 | 0.1 |
| The whole store, µs | 16.1 | 14.9 | 19.1 | 15.2 |
| Allocated, bytes | 2,734 | 1,666 | 3,842 | 2,614 |
| Collector, µs | 0.35 | 0.13 | 3.3 | 0.6 |

The longest save took 3.6 to 12 ms. So it stays with the writer: a thread of its own would gain little, and give the log two writers. Only the syncs are staggered.

**One walk.** A batch went down to each key twice, to warm the cache and to change it. It now goes through each node once. On a busy machine, in turn, services took 14.1 and 13.7 µs before, and 10.6 and 12.9 after. **The budget of 9 µs is missed.**
A third of what is left is SHA-256, and about a third is waiting for memory.

**Over whole rotations,** in a ledger with no network that ran 12 minutes of the peak, plain contracts wrote 295 bytes a deployment between rotations, and about 100 MB in one every 6 minutes: **about 650 in all.** Services wrote 210, with a rotation after 8 minutes: about 465.

Four real validators at the peak, plain, in one audited minute with no rotation, wrote 1,943 bytes in all files, 284 of them the state's. A rotation's share brings that to about 2,300. The tree took 26 µs there and saving 2.4, in cuts of 42.

### Flat arrays

I had planned to move the nodes into flat arrays. Under the same emptied caches, in cuts of 670 purses, the prototype took 1.57 µs for an update, and the objects 2.22 before the single walk, which took off 8 to 29%. The prototype has no inserts, views or paging.
And nodes that are changed in place cost the collector next to nothing, as the table shows. So about 2 µs a deployment was not worth a second way to hold a node. It is what remains to be tried, with hashing many leaves at once in vectors.

## At full size

A committee of one on one quiet core, with no regional delays, 20 million purses and a million open auctions and escrows, and half of the bids on old ones. Its files were dropped from the page cache before each start, but that cache had no cap. Single, unaudited runs.

| | p99, ms | CPU, µs | Bytes written |
|---|---|---|---|
| **1 GiB, plain, the first 70 s at the peak:** 0.5.0 | 743 | 1,331 | 21,400 |
| This store, on the same files | 373 | 1,166 | 16,000 |
| **8 GiB, services:** the first 60 s at the peak; and a small ledger | 390; 241 | 968; 761 | 2,893; 2,004 |
| Then 5,000 a second; and a small ledger | 165; 264 | 151; 151 | 1,832; 1,412 |
| Then 8,000; and a small ledger | overloaded; 4,263 | ; 108 | ; 2,036 |

The plain fill had left 2.8% of its openings unserved, and 0.4% of each plain run went unserved, probably the bids on those. At 8,000 the full ledger answered about 6,300 a second. Neither limit was searched, so 0.8 of the small rate is not shown.

**A second start, with [other collector options](sizing.md#measured-again), could not carry 5,000.** The check of the state on disk ran for 104 s, beside the load, and markings took 10 s. That check now replays each chunk, and so is dearer than it was.
A state that fits the cache has just been read whole, so it is no longer checked again. That was not run again at full size.

## Changed keys for those who return

Runs are kept past their base for as long as the log is kept anyway, which is 2.5 times the state and 64 MiB. By calculation that is about ten minutes at the peak. A peer that asks for a chunk's changes gets the merged keys, read from the runs alone.
It makes them in a private copy of its own chunk and compares one hash with the certified manifest, so a false stream leaves nothing to undo. If the runs do not reach back, or the asker is of 0.5.0, pages are sent as before.
In the simulator, one that missed two seconds of payments among 250,000 purses now fetches under a 500th of the state. The test's bound was a twentieth. It was not timed on real validators, and the reader still writes every page that changed.

## What it costs

- **A start is slower.** It reads the base into the cache and replays up to two rotations' changes. At full size in 8 GiB, from a cold disk on one core, that took 19 s.
- **The log may be longer,** since space is freed only when a rotation ends: 5.2 and 6.7 GB after two fills to full size, where the second state weighed 1.9 GB.
- **A change of committee** would have paid for that start, so the tree is handed to the next epoch in memory.
- **0.5.0 cannot read a version with runs.** It would take it for damage.

## What went wrong

- The first writer began its syncs inside the task that certified the cut. The slices had hidden an order: that task had yet to tell the succession that the last cuts were synced, so a handover's silence grew from under 2 s to 3.1 in the simulator.
- A replay read every run's boundary frame again for each small subtree, five times the log at full size.
