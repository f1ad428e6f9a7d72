# One liar could keep a run from seeming to end

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`HistoryTest.oneLiarDoesNotKeepARunFromEnding`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "one liar does not keep a run"

**Cause.** A run's early receipts stay true after it has ended. Asked for a receipt by its id, a liar could give one of those, and the client asked no one else. `tollgate receipt` then exited with 0 for a run that had faulted.

**Fix.** A `running` receipt counts as a denial that there is a final one. It is the answer once two or three current validators have none.
