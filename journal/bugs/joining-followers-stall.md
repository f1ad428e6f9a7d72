# Followers that join a committee which needs their votes stop the network

- Ids: `followers/joining-followers-stall`
- Status: fixed
- Found by: a model tester, on real validators, before any release had followers
- Test: [`PromotionTest.twoJoinAtOnceThoughThoseWhoStayAreNoQuorum`](../../tools/sim/src/test/java/tollgate/sim/stories/PromotionTest.java)

**How it showed.** Two followers were added to a committee of four. The four turned `stale`, and the two waited for a quorum of ready peers.

**Cause.** A follower has no vote log, so it joined as a lost disk.

**Fix.** A follower whose key has never run is formatted, and carries its empty log into the committee. The first fix went by the clock: see [what that cost](slow-clock-joins-twice.md).
