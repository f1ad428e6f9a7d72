# After a rolling restart, a needed validator could not catch up

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes of 0.8.0
- Test: [`SkippedHeightsTest.oneThatIsNeededCatchesUpThoughAllWhoRunHaveLeapt`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java)

**How it showed.** One of seven was down while four were restarted in turn. Two more failed, the first came back, and no receipt came, though five were up on whole disks.

**Cause.** Each restart leapt, which left a hole in its cuts, and what lay below a hole was served only to followers. The newest snapshot on offer lay below the holes too, and a stalled network pins no live one.

**Fix.** The archive of cuts is one map, and all of it is served and replayed. In a stall each validator also offers its newest saved state. One that finds neither says what it waits for.
