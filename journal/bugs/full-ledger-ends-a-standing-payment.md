# A stranger ended a standing payment by filling the ledger

- Ids: `full-ledger-ends-a-standing-payment`
- Status: fixed
- Found by: a model tester, on 0.7.0
- Test: [`FullLedgerTimersTest`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTimersTest.java)

**Seen.** A rent added a row for each payment. A stranger filled the ledger for a few seconds, and got the deposits back. The landlord had 1,000 of 5,000.

**Cause.** A turn that lacked room ran again with the `else` that means a lack of fuel. A send's `else` was open to strangers in the same way, through a full ledger or a crowded machine.

**Fix.** Under rules 8 neither is a reason for an `else`. A signed call aborts, and its caller can try again. A timer or `on end` is undone and put off, by a quarter of its lateness, between 250 ms and a minute. No one pays for such an attempt, which is why they thin out.

**Other options.** Room cannot be reserved ahead, since a timer that adds a row in each turn has no bound but its fuel. Letting later timers pass the one that waits would break their order.

**Cost.** While the ledger stays full, that service's later timers, upgrade and end are late too.

**Changed test.** `aTimerThatAStackPaysForAddsNoRowsPastTheCapacity` ran until no timer was left. Its timer now waits, so it runs 100 cuts, and also checks that the ledger did fill.

**Periods from `now()`.** A tester's rent set each timer for `now() + 1000`. The wait pushed the next one past the end, so its `else` ran, and the landlord again had 1,000 of 5,000. Now a service's `HeldClock` stops while a turn waits, and then skips from due time to due time until it has caught up.

Two other repairs fail on paper. Putting the end off by the wait would let a stranger add periods to a rent with fixed due times. Shifting only the expression after `at` would miss a time that passes through a cell, or an `if (now() < ...)`. The cost of the clock is that such a turn can see an earlier `now()` than a call that ran during the wait.
