# A recovery from disaster hung if both survivors had just leapt

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes of 0.8.0
- Test: [`SkippedHeightsTest.aRecoveryEndsThoughBothSurvivorsHaveLeapt`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java)

**How it showed.** Every command succeeded. Those with lost disks fetched the last minute's snapshot, and stayed there with no warning.

**Cause and fix.** As [after a rolling restart](rolling-restart-strands-a-needed-validator.md): the survivors had every cut between them, and served none from below their holes.
