# An amount times the time that had passed overflowed, and locked the pot

- Ids: `money/time-overflows-vesting`, `break-prover3/product-before-state-locks`, `break-prover3/timer-only-product-voids`, `break-prover3/advised-time-test-refused`, `break-prover3/sum-hides-product`, `programs4/split-part-hides-product`, `programs4/timer-count-product-voids`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`MeaningTest.soIsAProductThatTimeOrCallsWouldOverflow`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.alsoOnTheWayToTheTokensAndWithNoCaller`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`LocksTest.aProductOfAPaymentIsSparedOnlyIfLessWouldDo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`LocksTest.aCountOfItsOwnTokensGoesUpToWhatItDraws`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**How it showed.** Linear vesting of 500,000,000 tokens over a year, as `total * (now() - start) / duration`, paid until day 213. Every later claim faulted.

**Cause.** `deploy` bounded only products of a count of tokens, and took every other number for 0.

**Fix.** Each number has a range, which tests on the way narrow. A count goes up to the supply, the time goes on for 100 years from the signer's clock, and a running total is added to 2³² times.

A second tester moved the product a line above the `for`, read a factor by `caller()`, and used a timer with no published name. A product is now checked anywhere on the way to tokens, unless it counts the call's own payment.
That tester was also refused the very test that the advice gave, where the start was the deployment's own `now()`. That now lies within the longest window, and any bound that is made of arguments and times counts.
It hid a factor in `sum(grants)` too, which still counted as 0. The formulas' values are now known, and a number whose making is out of sight counts as large.

A third tester got past two of those mends. A loan split the payment at its principal, so that the borrower could not pay less: a payment's count is now spared only if nothing asks for enough. And with no published name a count was 0, where it now goes up to what the deployment draws.

Checking every doubt on the way to tokens, and not only products, refused the order book for an index that is always in range. That was undone.

**Cost.** With no test of the time, a factor of over about 2.9 million on elapsed milliseconds is refused, even in a program that retires sooner.

**What remains.** [Other faults on the way to the tokens](fault-bars-the-way.md) have a file of their own. The libraries do not run `deploy`'s checks of arguments.
