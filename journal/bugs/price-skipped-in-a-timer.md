# The compiler passes a price that is skipped in a timer, or whose change it cannot follow

- Ids: part of `contracts/later-payment-hides-a-skipped-price`
- Status: open
- Found by: two model testers
- Test: [`MovesTest.norIsAPriceSkippedInATimerThatWasHandedTheStack`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) and `norOneWhoseChangeGoesToTheCallerUnderAnotherName` are expected to fail
- Meanwhile: test the amount with `require`, before anything is changed

A call records a sale and hands its caller's stack to a timer, which pays only `if (count(pay) >= 100)`. A buyer who gives 99 gets them back.

The same `if` in the call itself passes if all that is left then goes to the caller by a parameter, or into a row for the caller.

**Cause.** Those two look like a fee on large payments, with the rest for a seller or a saver, which is sound. And `Payments` takes a timer's stack for the service's own, whose amount no caller chooses. Treating every timer's stack as a caller's would refuse sound timers.

**To try.** Follow the caller's token from the place that sets the timer into its method, as for a call, and note which parameters are only ever given `caller()`.
