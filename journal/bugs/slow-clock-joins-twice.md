# A wiped joiner with a slow clock takes itself for new, and a late one for lost

- Ids: `feeds/slow-clock-joins-twice`, `feeds/late-joiner-stalls`
- Status: fixed
- Found by: a model that read the argument, and a model tester, before any release had followers
- Test: [`PromotionTest.aSlowClockAndStaleSourcesDoNotMakeAWipedOneNew`](../../tools/sim/src/test/java/tollgate/sim/stories/PromotionTest.java), and `twoThatFirstCatchUpAfterTheHandoverCompleteTheQuorum`

**How it showed.** A joiner voted, was wiped, and followed two sources that had missed the handover, by a clock that was some seconds slow. It joined again with a formatted log, and so could have voted twice.
And two that first caught up after their handover counted as lost, and stalled a committee that needed them.

**Cause.** Whether a key had voted was inferred from the time at which its disk first saw the present.

**Fix.** A follower carries a vote log from epoch to epoch, as a member does. It is formatted once, while the key has never run. See [the choices](../followers.md#joining).
