# In a full ledger the merge ran calls

- Ids: K87
- Status: fixed
- Found by: a model reviewer, on 0.8.0
- Test: [`WaitingTest.inAFullLedgerADeadlineWaitsForACallThatAwaitsItsTrial`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** The merge is to run no code. Under rules 8 it ran and undid a plain call whose estimate did not fit, and so could take only one in a cut.

**Cause.** The trial decided the ruling.

**Fix.** Under [rules 9](../waiting-keeps-its-place.md) the merge accepts such calls on trial, by their demands alone. The cut then tries them one after the other as it runs, and refuses those that keep too much. So a call that passes still runs twice, but no other ruling rests on it. The test shows that a cut takes many.
