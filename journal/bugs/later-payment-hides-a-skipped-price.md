# A later payment hid a skipped price

- Ids: `contracts/later-payment-hides-a-skipped-price`
- Status: fixed
- Found by: a model tester, on real validators of 0.8.0
- Test: [`MovesTest.noLaterPaymentHidesASkippedPrice`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** The manual's refused sale compiled if a fee, or `deposit(pay, caller())`, followed the `if`. A buyer who gave 99 had the sale.

**Cause.** [The check](../skipped-payments.md) compared the most that any later path pays, and the later payment made both ways equal.

**Fix.** Where the caller's amount may choose the way, it also compares what is paid before the ways meet. A new home that is not the caller's counts as a payment, and giving the stack back to `caller()` does not make up for the skip.
Paying all of it to another still does, so a fee on large payments alone is sound. So does `refund`, which is how the manual says to mean it.

**What a second model tester found.** The first fix also stopped calls to running services, and three sound shops locked out their savers. A skipped price costs only the service's owner, so it now stops only the proving of a source.
Those three sources are still refused, as they were on 0.8.0 without their last line, until they end with `refund(pay)`. Change that a private method gives, or that goes to `home(pay)`, got past, and no longer does.

**Left.** An `emit` is no change, since a call may decline with an event. [Three other ways](price-skipped-in-a-timer.md) are not covered.
