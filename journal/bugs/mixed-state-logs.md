# The state files of two runs, laid together, may be read as one state

- Ids: none
- Status: open
- Found by: a model developer, by reading. It has not been seen on real processes
- Test: [`DiskTest.aFrameFromTheSamePlaceInAnotherRunsLogIsNoticed`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java)
- Exposed: a validator whose folder mixes files from before and after a wipe, as when a backup is laid over it, or a backup job deletes nothing. It may read a wrong balance until it meets damage or drifts, and rebuilds
- Meanwhile: back up and restore into empty folders

**Cause.** Each run's log starts at offset 0, and a frame's checksum covers only its place and bytes. Only the root is compared with the checkpoint. So another run's frame passes if it has the same offset and length.
Where the layouts differ, the frame counts as damage and the state is fetched again. That is what the script of [the history bug](sealing-overwrites-a-volume.md) showed.

**Rejected.** Dropping the state if its segments overlap, since a power cut can bring back a deleted segment that does.

**Not tried.** Comparing each node that is loaded with the hash in its parent, which adds to every read from the disk. Or salting the checksums for each log, which changes the format.
