# A stranger's bad call retires a program, if the program's own timer wakes it

- Ids: `contracts/early-call-retires-program`, `break-machine/second-wait-retires-program`
- Status: fixed
- Found by: two model testers
- Test: [`RightPartyTest.aBadCallThatTheProgramsOwnTimerWakesDoesNotRetireIt`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** A stranger redeemed a bad code before a voucher opened, and the call waited for the pot. When a timer sent the pot, the call faulted, the voucher retired, and its 5,000 tokens went home.

**Cause.** A fault on the way to `retire()` retires the program if it cannot be put right, and a fault in the deployment's own run always counted so. But an own run also runs the calls that it wakes.

**Fix (rules 5).** A run stops counting as the deployment's own once its code has taken up another's call: a receive that another's call parked, or another's message to a contract or a published name.
The mark is on the run and not the firing, since the woken call may fault in a later body.

That was not enough: the call could wait again, for a second timer, and what it parked then passed for the program's own. So what such a call sends, parks or times is marked as well.
Giving those terms the caller's id as their cause would have needed no mark, but a listener that calls from inside the program's run has none to give.

**Cost.** None, since [the timer's own work is told apart](leads-in-rules-5.md).
