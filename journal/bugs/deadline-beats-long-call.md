# A deadline beats a call that was accepted in time but needs over one slice to arrive, and many timers fire late

- Ids: `ledger/N40-deadline-beats-call`, N40
- Status: open
- Found by: known from 0.4.0, and shown by a model tester
- Test: [`HeldUpTest.aLongCallThatWasAcceptedInTimeIsServedBeforeTheDeadline`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java)
- Exposed: calls that do over 128,000 ticks of work before they reach a contract; all timers, beside a flood of them
- Meanwhile: call first, and do long work afterwards

A call that counted down 400,000 turns before it knocked found the gate closed. Forty payers' 40,000 timers for one time fired up to 4 s late.

Timers wait only for runs that have yet to get a slice, and have a bucket of their own. If they waited for long runs, anyone could hold any deadline for as long as its tokens last,
and then act on what it had learnt meanwhile. So the two cannot both be had in full. Whether the gap can be narrowed, by letting a long run hold only the deadlines of what it imports, has not been tried.
