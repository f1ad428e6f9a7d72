# The compiler passed a price that is skipped in a timer, or whose change it could not follow

- Ids: part of `contracts/later-payment-hides-a-skipped-price`
- Status: fixed
- Found by: two model testers
- Test: [`MovesTest.norIsAPriceSkippedInATimerThatWasHandedTheStack`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), and the three tests after it

**Seen.** A call records a sale and hands its caller's stack to a timer, which pays only `if (count(pay) >= 100)`. A buyer who gives 99 gets them back. The same `if` in a method passed if all that was left then went to the caller by a parameter.

**Cause.** `Payments` took a timer's stack for the service's own, whose amount no caller chooses. And a parameter looked like a seller, for whom the rest after a fee on large payments is sound.

**Fix.** The caller's token is followed from the place that sets a timer into its method, and on into later timers, once all methods are compiled. A method is judged once for each set of its parameters that are given `caller()`. A stack that comes from a cell or a row is still the service's own, so sound timers pass.

**What cannot be told.** If the rest goes into a row under the caller's address, the text is that of a bank with a fee on large deposits, which is sound. It passes.
