# A service with a timer in every cut never left the queue

- Ids: `service-with-timers-never-leaves-the-queue`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.theQueueDrainsThoughATimerIsDueInEveryCut`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** After one burst elsewhere, a service's wait grew for as long as it was used.

**Cause.** A cut ran only the calls before the service's next timer, and sent the others to the back.

**Fix.** [Rules 9](../waiting-keeps-its-place.md) take a line in order, and run its calls and timers in turn within one cut.
