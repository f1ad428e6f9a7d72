# A validator that archived only receipts stopped its peers' pruning of cuts

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`ArchivingMembersTest`](../../tools/cli/src/test/java/tollgate/cli/network/ArchivingMembersTest.java)

**Seen.** After four minutes its peer still kept the first cut.

**Cause.** Every archive asked for [a hold](../holding-cuts.md). One that keeps no cuts always asked from height 0, so its hold never moved.

**Fix.** Only one that keeps every cut asks.

**Cost.** None.
