# After trouble had ended, a paused leader still cost 3 to 8 s

- Ids: `core/timeouts-stay-stretched`
- Status: fixed
- Found by: a model tester
- Test: [`SlowLinksTest.onceLinksAreQuickAgainAPausedLeaderIsReplacedWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java), [`SlowLinksTest.soItIsOnceCutsAreNoLongerLost`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLinksTest.java)

**How it showed.** After 75 s of slow links and 7 s of sound ones, pausing the leader stopped receipts for 3.4 s. In the simulator it was 2.9 to 4.4 s, and over 8 s after a spell of lost cuts.

**Cause.** The factor on timeouts fell by a quarter a second, however quick rounds had become, so the top one took 36 s to wear off.

**Fix.** What [slow links](slow-links-stall.md) add is measured, and goes with the next round of probes. What failed terms add drops to 1.75 once finalizations have come for a second with no gap over 700 ms.
The simulated silences are now about a second. The find's script now gives 0.4 s.

**Cost.** A network whose trouble comes and goes has to learn the larger factor again.
