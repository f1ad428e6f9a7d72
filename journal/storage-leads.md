# Leads on storage that led to no change

Both were judged by reading, by a model, and neither was run.

**A hung disk grows the write queues without bound.** True: cuts that wait for the archive, and receipts that wait for history, stay in memory. But a validator whose disk hangs casts no vote, so it is already out.
At the peak the queues grow by about 1 MB a second, and after some minutes it exits for lack of heap. Nothing that it confirmed depends on them.

**Snapshots and pruning follow cut time, so they slow down while that creeps.** True: at 1 ms a cut, a minute is 60,000 cuts. Old cuts are then kept that much longer, and a restart replays more.
All validators must pick the same heights, so a second rule needs a switch of its own. History can no longer [fill the disk](bugs/flood-fills-disks.md) meanwhile.
