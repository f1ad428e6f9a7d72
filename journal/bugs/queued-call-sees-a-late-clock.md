# A timely bid failed the test of `now()`

- Ids: `K14-queued-call-sees-a-late-clock`, K14
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.aQueuedCallSeesTheTimeAtWhichItWasFinal`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** The closing timer waited for a queued bid, which then aborted as too late.

**Cause.** `now()` was the time of the cut that ran it.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) run each line in the order of its times, and give each call its own.
