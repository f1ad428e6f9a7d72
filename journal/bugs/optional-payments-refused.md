# The compiler refused sound sources that pay under an `if`

- Ids: none
- Status: fixed
- Found by: a model tester, before any release had it
- Test: [`MovesTest.aPaymentIsOptionalIfItIsOfNothingOrNoAmountDecides`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** `let n = count(pay) / 100; if (n > 0) { deposit(pay.split(n * 100) else ..., owner) }` was refused after any change. So was `if (count(pay) >= 1)`, and any `if` at all after `emit(count(pay))`. Release 0.6.0 took them.

**Cause.** Once a stack had been counted, [the analysis](../skipped-payments.md) took every later condition to depend on its amount. It knew three spellings of a test for zero, and not that a split of 0 pays nothing.

**Fix.** `Counted` finds the values that may tell an amount, and `ZeroCheck` the payments that would be of nothing. Of 18 such sources that 0.6.0 takes, 11 were refused, and now none is.

**Cost.** The analysis still errs on the safe side, so a condition on state that the call writes after counting needs an `else { refund(pay) }`.
