# A sound contract with two paid orders could no longer be called

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`OffersTest.aRunningContractWithTwoPaidOrdersCanStillBeCalled`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java)

**Seen.** A contract had two `try`s, each with an order and its payment, as the manual of 0.8.0 advised. Every call to it was refused as `toll-unknown`, even a withdrawal.

**Cause.** The new rule against two such pairs refuses what it cannot tell apart, and it was also applied to running code.

**Fix.** It applies only when a source is proved. Built code gets the rule of 0.8.0, so a built file or a running contract whose pairs are mismatched passes, as it did then.
