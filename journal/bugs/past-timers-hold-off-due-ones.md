# A repeating timer that starts in the past holds off its service's due timers

- Ids: `past-timers-hold-off-due-payments`
- Status: open
- Found by: a model tester
- Test: [`CutSharesTest.aTimerThatRepeatsInThePastHoldsOffNoDuePayment`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail

**Seen.** A repeating timer was started with a time in seconds. A payment of the same service had not come 12 s after its time.

**Cause.** A service fires its earliest timer first, and a time in the past is kept as given. That lasts as long as the stack that pays.

**Fix.** None was tried. Filing such a timer at the present would end it. But after a halt, a timer that catches up on missed periods would then fall behind later timers and the service's end.
