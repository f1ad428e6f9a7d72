# A split of a negative amount passed for one that fits

- Ids: `negative-split-fits`
- Status: fixed
- Found by: a model tester
- Test: [`ShortfallsTest.aShortfallNeverPassesForAPayment`](../../calculus/prover/src/test/java/tollgate/prover/ShortfallsTest.java)

**Seen.** `refund(pay.split(count(pay) - 100) else ())` compiled. A buyer who gave 1 had a ticket of 100.

**Cause.** [The check of shortfalls](empty-else-waives-a-price.md) bounded the amount only from above, and a negative amount takes the `else` too.

**Fix.** An amount with a difference or a negation in it fits only after a test that rules out a negative result. `min(n, count(stack))` still passes, since that is `upTo`.

**Second fix.** An `Int` argument, cell or row still passed once it was tested against the count. Now every value is doubted unless it is declared `Nat` or tested against 0. What is known of a count also outlasts a split of a fixed amount, so `split(30)` and then `split(70)` pass after requiring 100.
