# In a full ledger an escrow refunded the shipper although delivery was confirmed

- Ids: `K3-full-ledger-turns-an-escrow`, K3
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.inAFullLedgerADeadlineWaitsForACallThatAwaitsItsTrial`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** 800 harmless calls kept a confirmation waiting for its trial until the deadline had fired.

**Cause.** The wait for a trial counted as a lack of room, which held no deadline.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) count it as a lack of time, which keeps its place.
