# After a pause across the end, a timer that is late beside another can lose its `else`

- Ids: `late-timer-that-can-end-skips-its-else`
- Status: open
- Found by: a model tester
- Test: [`ServiceEndTest.andThoughAnotherIsLateBesideIt`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) is expected to fail. `soItDoesThoughATimerCouldHaveMovedTheEnd` shows what is fixed
- Exposed: under rules 7, a service with several timers due by its end, of which one can call `endAt` and one sets itself `at now() + x`
- Meanwhile: pay what is left in `on end`

**Seen.** A payroll set its next batch `at now() + 100`, paid the rest in the `else`, and had an `endAt` that never ran. After a pause across its end the payee had 1,000 of 5,000. Rules 6 paid all.

**Cause.** [The earlier fix](late-batch-timer-skips-its-else.md) set a timer for after an end that had passed, if any timer's code could move the end. None did, so it was dropped.

**Fixed in part.** If a turn sets such a timer, and leaves the end in the past and no timer due by it, it is undone and runs again with the `else`.

**What remains.** While another timer is due, that one may yet renew the service. To take the `else` then would stop a lease that one timer pays and another renews, and to run the other first would break the timers' order.

**Cost.** Such a turn does its work twice, and pays once.
