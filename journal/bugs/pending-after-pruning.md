# A deployment that has run is `pending` for days once its receipt is pruned

- Ids: `storage/pruned-long-window-pending`
- Status: fixed
- Found by: a model tester
- Test: [`AdmittedTest.aJudgedIdThatHasOutlivedItsReceiptIsNotCalledPending`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java)

**Cause.** The door took it that history has the receipt of every id that the ledger has judged. An id with a long window outlasts it.

**Fix.** If history lacks part of the window, and the receipt does not await its certificate, the door searches, and says `pruned` if it finds nothing.

**Cost.** One search for such a copy.
