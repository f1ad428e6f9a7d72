# A timer's `else return` told its caller nothing

- Ids: `timer-else-still-lost`
- Status: fixed
- Found by: a model tester
- Test: [`TimerElseTest.norMayItReturnEarlyToACallerThatGoesOn`](../../ledger/state/src/test/java/tollgate/state/TimerElseTest.java)

**Seen.** A private method set a timer with `else return`, and then a flag. Its caller paid the remaining wages if the flag was unset. An `endAt` dropped the timer, and the worker got 2,000 of 5,000.

**Cause.** [The check](../timers-and-the-end.md) took every `return` for a stop.

**Fix.** Where the end can move, a `return` that skips the rest of its method is refused if a caller goes on, or if `on end` reads cells or tables.

**`else abort`.** A call set a timer past an end that `on start` had fixed. It neither aborted nor fired, and a worker got nothing. Under rules 8 such a call aborts, as it does past `ends by`, in stored programs too. A deployment aborts if `on start` leaves such a timer behind its end, in whichever order it did the two.

**In turns.** The first repair left out all turns, since an abort there undoes a last payment that went through under rules 7. A model tester then made the call from another service's `try` timer, which booked a job whose timer was dropped. Now a written `else abort` always runs, and so does the abort of any call. Only a service's own turn, for a timer with no `else`, goes on.

**Changed test.** `aTurnWhoseElseOnlyAbortsIsNotUndoneByAnEarlyEnd` held the first choice. Its successor expects the abort, and the old result where there is no `else`.
