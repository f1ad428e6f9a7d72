# Three archives that name each other stall for 2 s in every 7, with no fault

- Ids: `followers/three-archives-stall-in-turn`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowersTest.threeThatNameEachOtherStallOnlyOnce`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java)

**Steps.** Run three archives that name each other as sources, as the manual advises for two. They fall back on the validators. Send a light load, and watch `ageMs`.

**Expected.** They stay some tens of milliseconds behind, as two do.

**Seen.** All cuts stop for over 2 s, about every 7 s, for as long as they run. Receipts, streams and balances there are as late.

**Cause** in 0.6.0 (by reading). Under network/validator/src/main/java/tollgate/validator/feed, a follower asks only its first two trusted sources (Sources.java:53). Here those are the other archives, so no one asks a validator until the stall of 2 s. After their rest of 5 s they are trusted again for sending a mere copy of what a validator had sent (Feed.java:277), and the validator is dropped again.

**Fix.** Sources that let a follower stall are never again its only ones, until one of them is first with a cut.

**Cost.** Such a follower asks one more source. It learns that by one stall of 2 s after its start or a handover.
