# A bad index, key or size can fault every call before it takes the pot

- Ids: `prover/fault-bars-the-way`
- Status: open
- Found by: a model, by reading
- Test: [`OpenBugsTest.anIndexThatBarsTheWayToThePotIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java)
- Exposed: a contract whose only way to its tokens first works on other state, with no tokens in hand
- Meanwhile: take the tokens first, or in the same join, and the prover checks it

**Cause.** With no tokens in hand, a call that can be made again is checked only for overflows, divisors and signs ([`LocksTest.aDivisorFromTheStateMayBarTheWayToThePot`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)). It was seen to prove, and not run.

**A fix that failed.** Checking every operation there refused the order book, for an index that is always in range.
