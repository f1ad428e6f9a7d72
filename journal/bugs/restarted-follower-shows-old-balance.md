# Restarted with its source, a follower says ready and shows a balance from before payments that it confirmed

- Ids: `record/restarted-follower-shows-old-balance`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowersTest.oneThatRestartsWithItsSourceIsNeverReadyBelowWhatItHasShown`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java)

**Steps.** Pay a new purse 1,200 through a follower, and read that balance there. Kill all nodes, and at once start the follower and its source.

**Expected.** 503, as at the validators, or 1,200.

**Seen.** Having given a receipt of height 57, it was `ready` at 32, and showed a balance of 0.

**Cause** in 0.6.0. Inferred from the code and logs. network/validator/src/main/java/tollgate/validator/feed/Feed.java:294 turns ready at any page under 10 s old that names no newer certificate. A source that is itself replaying knows none (Feeder.java:281), and does not say that it is behind.

**Fix.** A follower is not ready below its own newest receipts. A source that is catching up marks each page as short of the present.

**Cost.** None.
