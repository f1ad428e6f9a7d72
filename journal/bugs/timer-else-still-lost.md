# A timer's `else return` told its caller nothing

- Ids: `timer-else-still-lost`
- Status: fixed
- Found by: a model tester
- Test: [`TimerElseTest.norMayItReturnEarlyToACallerThatGoesOn`](../../ledger/state/src/test/java/tollgate/state/TimerElseTest.java)

**Seen.** A private method set a timer with `else return`, and then a flag. Its caller paid the remaining wages if the flag was unset. An `endAt` dropped the timer, and the worker got 2,000 of 5,000.

**Cause.** [The check](../timers-and-the-end.md) took every `return` for a stop.

**Fix.** Where the end can move, a `return` that skips the rest of its method is refused if a caller goes on.

**Not changed.** A timer with `else abort` past an end that `on start` has fixed is still set and dropped, like one with no `else`. The changelog said otherwise, and is corrected.
