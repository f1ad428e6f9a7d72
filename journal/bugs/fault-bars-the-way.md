# A bad index, key or size can fault every call before it takes the pot

- Ids: `prover/fault-bars-the-way`
- Status: open
- Found by: a model, by reading
- Test: [`OpenBugsTest.anIndexUnderTheCallersKeyThatBarsTheWayToThePotIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java) is expected to fail. [`LocksTest.soMayAnIndexAKeyOrASize`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) passes
- Exposed: running contracts whose only way to their tokens first works on other state. The prover refuses a new one, unless the bad value is read from a map under a key that the call brings, or is an import's answer
- Meanwhile: prove the source again. Test an index or a key that comes from a map's entry or from an import

**Cause.** With no tokens in hand, a call that can be made again was checked only for overflows, divisors and signs. It was seen to prove, and not run.

**Refused.** On the way to state with tokens, an operation on other state is now checked as it is with the tokens in hand, in a source or a built program.

**A fix that failed.** That alone refused the order book, for `([0] ++ prices.toList()).nth(prices.size())`. The prover now knows that this is in range, and `xs.length() - 1` where it is not negative.

**Cost.** A stored text with no limit may no longer be put in a tuple on that way, though that tuple may be smaller than the one it came in. Of some 1,700 sources that proved, only this bug's own is refused.

**What remains.** A stranger's call faults harmlessly on a key that is not in the map, and the prover cannot tell that from a party whose own entry faults for ever. That is so with the tokens in hand too. An import may answer better the next time.
