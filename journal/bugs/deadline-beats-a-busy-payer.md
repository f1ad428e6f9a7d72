# A deadline beat the short call of a payer with many runs

- Ids: none
- Status: fixed
- Found by: a model reviewer, on 0.8.0
- Test: [`WaitingTest.aDeadlineWaitsForTheCallOfABusyPayer`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** A payer sent 300 loops and then a timely bid, which lost to the close. All of a sponsor's users could meet this.

**Cause.** A busy payer counted as lacking room, which held no deadline.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) have only its isolated deployments wait for it.
