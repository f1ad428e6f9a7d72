# A deadline beats a call that was accepted in time but needs over one slice to arrive

- Ids: `ledger/N40-deadline-beats-call`, N40
- Status: fixed
- Found by: known from 0.4.0, and shown by a model tester
- Test: [`HeldUpTest.aLongCallThatWasAcceptedInTimeIsServedBeforeTheDeadline`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`DeadlineTest.soDoesALongOneThatImportsTheContract`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) and the three after it

**How it showed.** A call that counted down 400,000 turns before it knocked found the gate closed.

**Cause.** Timers waited only for runs that had yet to get a slice, and for tasks that were in their own program's queue already.

**Fix (rules 5).** A run that outlasts its first slice is filed under each program that it imports. That program's timers wait for it until it ends, or 10 s after it was accepted.
[Three cases remain](deadline-beats-endless-call.md), in which any fix would let a stranger stall others.

**Cost.** A deadline can be up to 10 s late while a long run that imports its program is open, even one that has made its call. An attacker could do that before, with one queued call.

**Rejected.** Counting the 10 s from the deadline: one endless run would then make each of a contract's timers late, for days. Following the names that a run's tasks hold: that misses a name in a contract which the run has yet to call.
