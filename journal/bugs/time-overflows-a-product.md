# An amount times the time that had passed overflowed, and locked the pot

- Ids: `money/time-overflows-vesting`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`MeaningTest.soIsAProductThatTimeOrCallsWouldOverflow`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** Linear vesting of 500,000,000 tokens over a year, as `total * (now() - start) / duration`, paid until day 213. Every later claim faulted.

**Cause.** `deploy` bounded only products of a count of tokens, and took every other number for 0.

**Fix.** Each number has a range, which tests on the way narrow. A count goes up to the supply, the time goes on for 100 years from the signer's clock, and a running total is added to 2³² times.

**Cost.** With no test of the time, a factor of over about 2.9 million on elapsed milliseconds is refused, even in a program that retires sooner.

**What remains.** The libraries do not run `deploy`'s checks of arguments.
