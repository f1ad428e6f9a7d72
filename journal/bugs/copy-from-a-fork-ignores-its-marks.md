# A data folder that was kept from a fork ignored its key's marks

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RecoveryTest.aDiskThatWasKeptFromAForkIsHeldToLaterMarks`](../../network/consensus/src/test/java/tollgate/consensus/RecoveryTest.java)

**Seen.** Three folders were set aside at a fork, and put back long after it was mended. None counted as lost, though `KEY.voted` and the trace were further on.

**Cause.** Mending drops the other branch's votes, which a mark may name. So a log that ended at a fork was held to no mark at all.

**Fix.** Marks are held against the whole log, with the dropped votes. The exception is gone.

**Cost.** None.
