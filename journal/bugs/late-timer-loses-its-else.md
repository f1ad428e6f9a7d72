# A timer got neither its turn nor its `else`

- Ids: `late-timer-that-can-end-skips-its-else`, `timer-loses-its-else`
- Status: fixed
- Found by: a model tester
- Test: [`TimerElseTest`](../../ledger/state/src/test/java/tollgate/state/TimerElseTest.java)

**Seen.** A payroll called `endAt`, paid 1,000 a second, and paid the rest in its timer's `else`. The worker got 3,000 of 5,000. It was first seen after a pause across the end, but needs none.

**Cause.** Only a timer past the *latest* end took its `else`. One past an end that `endAt` had set was stored, and then dropped.

**Fix.** Under rules 8 a timer past an end that can no longer move takes its `else`, and so does any that `on end` sets. Where the end can still move, the prover refuses an `else` that does more than stop. [The decision](../timers-and-the-end.md) has the other options.

**Bytes that were built earlier,** with such an `else` and a method that calls `endAt`, get [their timers settled at the end](early-end-drops-a-stored-timer.md). For them rules 7's repair stays: a turn that sets a timer, and leaves the end in the past and no timer due by it, is undone and runs again with the `else`.

**Changed test.** `andThoughAnotherIsLateBesideIt` was expected to fail, and its source is now refused. `TimerElseTest` has that refusal, and two late timers under a fixed end.
