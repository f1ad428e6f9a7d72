# A late timer's `else` that renewed the service could not set a timer

- Ids: none
- Status: fixed
- Found by: a model tester, in a fix that no release has
- Test: [`ServiceEndTest.anElseThatRenewsTheServiceCanSetATimer`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** After a pause across the end, a payee got 1,000 of 5,000, with fuel left and the end moved on.

**Cause.** [The turn's second attempt](late-timer-loses-its-else.md) borrowed the flag of a full ledger, which refuses every timer that a stack pays for.

**Fix.** A turn that lacked time refuses those timers only while the end has passed.

**Cost.** On a full ledger such a turn may be attempted three times.
