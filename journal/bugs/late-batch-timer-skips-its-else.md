# After a pause across the end, a timer got neither its next turn nor its `else`

- Ids: `late-batch-timer-skips-its-else`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceEndTest.aLateTimerThatGoesByTheClockGetsItsNextTurnOrItsElse`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** A payroll set its next batch `at now()`, and paid the rest in the `else`. After a pause across its end the payee had 1,000 of 5,000. Rules 6 paid all.

**Cause.** [Letting a late timer set any other](pause-across-the-end-drops-due-periods.md). Its `now()` was past the end, so the new one was set, and then dropped.

**Fix.** `now()` means the present, which stops at the end, as a past time does. A timer for after an end that has passed takes its `else`, unless one of the service's timers may still move the end. That case is [another bug](late-timer-loses-its-else.md).

**Cost.** None.
