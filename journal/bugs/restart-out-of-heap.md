# A healthy validator runs out of heap at every start

- Ids: `storage/restart-out-of-heap`
- Status: fixed
- Found by: a model tester
- Test: [`DiskTest.readingAllRecordsOfAKindLeavesTheCacheWithinItsLimit`](../../ledger/state/src/test/java/tollgate/state/store/DiskTest.java)

**How it showed.** After 1.1 million deployments with mixed windows, opening the snapshot ended with exit 3.

**Cause.** `Store.records` loaded each record's page and branches into the cache, which only a commit trims. There were several hundred thousand records of judged ids.

**Fix.** It reads past the cache, in one walk, and keeps only the records. That serves every kind of record, and the migration from rules 3 too.

**Cost.** The first cuts read those pages again.
