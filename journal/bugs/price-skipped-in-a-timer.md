# The compiler passes a timer that skips a price by the amount that it was handed

- Ids: part of `contracts/later-payment-hides-a-skipped-price`
- Status: open
- Found by: a model tester, with `prove`
- Test: [`MovesTest.norIsAPriceSkippedInATimerThatWasHandedTheStack`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) is expected to fail
- Meanwhile: test the amount in the call, before it sets the timer

A call records a sale and hands its caller's stack to a timer, which pays only `if (count(pay) >= 100)`. A buyer who gives 99 gets them back.

**Cause.** `Payments` takes a timer's stack for the service's own, whose amount no caller chooses. Treating every timer's stack as a caller's would refuse sound timers, and the command would then refuse calls to running services.

**To try.** Follow the caller's token from the place that sets the timer into its method, as for a call.
