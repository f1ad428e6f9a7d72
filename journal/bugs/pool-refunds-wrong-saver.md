# A pool pays one saver in another's tokens, and then refunds him too

- Ids: `programs/pool-refunds-wrong-saver`, `programs/known-N7-pool-passed-whole`, N7
- Status: fixed
- Found by: a model tester
- Test: [the story `pool-interest.txt`](../../calculus/machine/src/test/resources/scenarios/pool-interest.txt), [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.aPoolGoesWholeOnlyToAProgramThatCannotSplitIt`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.anUpgradeDoesNotLeaveAPieceOfAKeptPoolToGoHome`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** Ann saved 7,000, took nothing out, and got 2,000 back.

**Cause.** The machine takes for the books the first map in which it found a balance that covers the amount. The prover assumed that this was the right map. It saw no look-up in a parallel term, and never looked at the amount.
A pool that went whole to another program, or to an upgrade, was one party's payment there.

**Fix.** The prover follows look-ups in the order of evaluation, and must show that the books come first and cover the amount. Where the amount may be more, as with interest, it adds a look-up that does cover it. Anything else is `pool-refund`.
So is a pool sent to an import that may split it, and a piece that an upgrade puts back where the first version may retire.

**Cost.** Four tokens for such a withdrawal. Splitting pro rata was weighed and dropped: it still refunds Ann only 7/12 of what is left.
