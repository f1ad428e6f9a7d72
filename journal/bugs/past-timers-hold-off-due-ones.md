# A repeating timer that starts in the past holds off its service's due timers

- Ids: `past-timers-hold-off-due-payments`
- Status: fixed
- Found by: a model tester
- Test: [`CutSharesTest.aTimerThatRepeatsInThePastHoldsOffNoDuePayment`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java)

**Seen.** A repeating timer was started with a time in seconds. A payment of the same service had not come 12 s after its time.

**Cause.** A service fires its earliest timer first, and a time in the past is kept as given. That lasts as long as the stack that pays.

**Fix.** Under rules 7 a time that had passed when its setter fell due means the present. Filing every past time at the present would have put a timer that catches up after a halt behind later ones. Timers that are filed at one present keep the order of the times asked for.

**Cost.** A timer for the past no longer goes ahead of overdue ones.
