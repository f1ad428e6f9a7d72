# A validator that archived only receipts stopped its peers' pruning of cuts

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`ArchivingMembersTest`](../../tools/cli/src/test/java/tollgate/cli/network/ArchivingMembersTest.java)

**Seen.** One of two validators had the setting `archive`. After four minutes the other still kept cut 1.

**Cause.** Such a validator keeps no cuts, yet asked its peers to hold them from height 0, and never moved that hold.

**Fix.** Only a node that keeps every cut [asks for a hold](killed-archive-outruns-its-hold.md).

**Cost.** None.
