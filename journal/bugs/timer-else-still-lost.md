# A timer's `else return` told its caller nothing

- Ids: `timer-else-still-lost`
- Status: fixed
- Found by: a model tester
- Test: [`TimerElseTest.norMayItReturnEarlyToACallerThatGoesOn`](../../ledger/state/src/test/java/tollgate/state/TimerElseTest.java)

**Seen.** A private method set a timer with `else return`, and then a flag. Its caller paid the remaining wages if the flag was unset. An `endAt` dropped the timer, and the worker got 2,000 of 5,000.

**Cause.** [The check](../timers-and-the-end.md) took every `return` for a stop.

**Fix.** Where the end can move, a `return` that skips the rest of its method is refused if a caller goes on, or if `on end` reads cells or tables.

**`else abort`.** A call set a timer past an end that `on start` had fixed. It neither aborted nor fired, and a worker got nothing. Under rules 8 such a call aborts, as it does past `ends by`, in stored programs too. A deployment aborts if `on start` leaves such a timer behind its end, in whichever order it did the two.

**Not changed.** In a timer's turn, which needs `try` to abort at all, such a timer is still set and dropped. No caller would hear of the abort, and it would undo a last payment that went through under rules 7.
