# A validator whose disk hangs fills its heap

- Ids: K24, `api/K24-hung-disk-fills-the-heap`
- Status: open
- Found by: a model tester, on real processes
- Test: none yet

**Seen.** With `fsync` hung, and deployments that each print 300 KB, it kept 696 of its heap's 768 MiB after 135 s. In a longer run it stopped answering `/metrics`. [A review](../storage-leads.md) had foreseen this.

**Cause.** By inference, the others' certificates keep it running cuts, and `History` queues their receipts for the stuck worker with no limit. `DiskWatch` changes only the phase.

**Fix.** None yet.
