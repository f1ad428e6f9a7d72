# Final deployments are deleted after two minutes, with room to spare

- Ids: none
- Status: fixed
- Found by: a model tester, on 0.7.0
- Test: [`LastCopyTest.aLateArchiveGetsEveryCutWhoseReceiptsAreKept`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java), [`SmallDiskTest.oldCutsGoBeforeAnyReceiptDoes`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Steps.** Start four validators, pay, wait 170 s, and run `replay` against them.

**Expected.** It runs every cut whose receipts they still serve.

**Seen.** No validator had the first cut.

**Cause.** Cuts were pruned by age alone.

**Fix.** [Each cut stays for as long as its receipts](../keeping-cuts.md). Cuts that were already deleted [stay lost](pruned-cuts-cannot-be-replayed.md).

**Without the fix.** The late archive shows a gap from height 1.
