# A validator whose disk hangs fills its heap

- Ids: K24, `api/K24-hung-disk-fills-the-heap`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`StateOnDiskTest.oneWhoseDiskHangsIsNotReadyUntilItAnswers`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java)

**Seen.** With `fsync` hung, and deployments that each print 300 KB, it kept 696 of its heap's 768 MiB after 135 s. In a longer run it stopped answering `/metrics`. [A review](../storage-leads.md) had foreseen this.

**Cause.** By inference, the others' certificates keep it running cuts, and `History` queues their receipts for the stuck worker with no limit. `DiskWatch` changes only the phase.

**Fix.** A node whose disk is stuck takes no more cuts or blocks, as one whose disk is full already did. It is as if cut off, and catches up in the same way. That bounds every queue at once. We first meant to hold only the executor, which would have left blocks to pile up.

**Cost.** What comes before the disk counts as stuck is still queued: 5 s of it, or 30 s if only bulk writes hang.
