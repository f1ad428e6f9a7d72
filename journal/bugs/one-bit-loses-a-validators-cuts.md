# One flipped bit loses some of a validator's cuts for good

- Ids: `one-bit-loses-a-validators-cuts`
- Status: open
- Found by: a model tester, on 0.8.0
- Test: [`CutLogFaultsTest.oneBitInAVotersOpenFileCostsOnlyItsChunk`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java), [`CutLogFaultsTest.andThatChunkIsAGapToBeFilled`](../../network/validator/src/test/java/tollgate/validator/feed/CutLogFaultsTest.java)

**Seen.** After one bit was flipped near the start of its open file of cuts, a validator answered `pruned` for 40 of 40 intents, and logged nothing. One with `archive` did the same. The others still had those cuts.

**Cause.** Only archives that follow rescued a damaged file, and only they mend one. Others cut it off at the damage. A voting archive set it aside, and never read it.

**Fixed.** Every node now keeps the whole chunks of that file, and warns. A chunk is at most about 256 KiB of cuts.

**Open.** The damaged chunk is not fetched again, and the second test is expected to fail. That takes gaps that outlast a restart and a scrub, in every node's log.
