# The state files of two runs, laid together, may be read as one state

- Ids: none
- Status: fixed
- Found by: a model developer, by reading. It has not been seen on real processes
- Test: [`DiskTest.aFrameFromTheSamePlaceInAnotherRunsLogIsNoticed`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java)

**Cause.** Each run's log starts at offset 0, and a frame's checksum covers only its place and bytes. Only the root was compared with the checkpoint. So another run's frame passed if it had the same offset and length.
Where the layouts differ, the frame counts as damage and the state is fetched again. That is what the script of [the history bug](sealing-overwrites-a-volume.md) showed.

**Rejected.** Dropping the state if its segments overlap, since a power cut can bring back a deleted segment that does.

**Fix.** Each node that is read is compared with the hash in its parent, and one that differs is damage. That was thought dear, but a frame with a true checksum agrees with itself, and a page keeps the hashes of its quarters.
So it takes one hash of 129 bytes, or of one leaf, and only a long record is hashed whole. Loading a node from memory took 1.0 and 1.2 µs before, and 1.8 µs after, in two runs over 36,476 nodes on a busy machine. A real read adds its system call to both.

**Also rejected.** Salting the checksums for each log, which guards no log that exists, and which changes the format.
