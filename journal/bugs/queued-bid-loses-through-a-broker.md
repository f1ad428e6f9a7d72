# A timely bid was lost if a service passed it on

- Ids: `K1-queued-bid-loses-through-a-broker`, K1
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.aPlainDeadlineWaitsForABidThatAServicePassesOn`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** A plain auction closed while a call to a service that sends to it was queued.

**Cause.** The search for a call's deadlines did not follow a service's sends, among other ways.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) search for nothing. A call that may reach any plain contract holds them all.
