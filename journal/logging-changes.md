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

### Flat arrays

I had planned to move the nodes into flat arrays. Under the same emptied caches, in cuts of 670 purses, the prototype took 1.57 µs for an update, and the objects 2.22 before the single walk, which took off 8 to 29%. The prototype has no inserts, views or paging.
And nodes that are changed in place cost the collector next to nothing, as the table shows. So about 2 µs a deployment was not worth a second way to hold a node. It is what remains to be tried, with hashing many leaves at once in vectors.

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
