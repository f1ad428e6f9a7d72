# A queued bid that asked for more time closed the auction

- Ids: `queued-extension-shuts-out-timely-calls`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.queuedBidsThatAskForMoreTimeThanIsLeftDoNotCloseTheLot`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** The first of three timely bids ran, and the others found the service ended.

**Cause.** The new end was clamped to the latest one, which lay before the cut's time, and so passed for a close.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) compare it with the call's own time.
