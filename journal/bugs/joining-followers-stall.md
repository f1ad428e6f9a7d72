# Followers that join a committee which needs their votes stop the network

- Ids: `followers/joining-followers-stall`
- Status: fixed
- Found by: a model tester, on real validators, before any release had followers
- Test: [`PromotionTest.twoJoinAtOnceThoughThoseWhoStayAreNoQuorum`](../../tools/sim/src/test/java/tollgate/sim/stories/PromotionTest.java)

**How it showed.** Two followers were added to a committee of four. The four turned `stale`, and the two waited for a quorum of ready peers.

**Cause.** A follower has no vote log, so it joined as a lost disk.

**Fix.** Its disk notes when it first saw the present. If that was before the new epoch began, its key cannot have voted there, and the log is formatted. The argument is in the package `tollgate.validator.epoch`.
Formatting at the first `follow` was the other way. But whoever restores a key's folder and repeats that command would then have formatted a key that has voted.
