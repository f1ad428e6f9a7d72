# One flipped bit loses some of a validator's cuts for good

- Ids: `one-bit-loses-a-validators-cuts`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`CutLogFaultsTest.oneBitInAVotersOpenFileCostsOnlyItsChunk`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java), [`CutLogFaultsTest.andThatChunkIsAGapToBeFilled`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java), [`LackedCutsTest.aDamagedChunkIsFetchedAgain`](../../tools/sim/src/test/java/tollgate/sim/stories/LackedCutsTest.java)

**Seen.** After one bit was flipped near the start of its open file of cuts, a validator answered `pruned` for 40 of 40 intents, and logged nothing. One with `archive` did the same. The others still had those cuts.

**Cause.** Only archives that follow rescued a damaged file, and only they mend one. Others cut it off at the damage. A voting archive set it aside, and never read it.

**Fix.** Every node does what archives did: it sets the file aside, keeps its whole chunks, and [fetches the rest](../lacked-cuts.md). A first fix only kept the whole chunks, by a second way that is now gone from every node's log.
