# A start with no whole snapshot makes a whole vote log count as lost

- Ids: `operator/damaged-state-counts-as-lost`
- Status: fixed
- Found by: a model tester
- Test: [`StateOnDiskTest.oneThatStartsWithNoWholeSnapshotStillVotesWhenItIsNeeded`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java)

**How it showed.** With one of four down, another restarted with damaged state, fetched it at once, and never voted. With two such disks the network needed a recovery.

**Cause.** With no snapshot, consensus starts at the epoch's first anchor. A pruned archive does not join that, which was taken for a lost disk, durably.

**Fix.** That test is gone. The vote log lets go only of views below a finalization that it keeps, and a validator votes only once its chain reaches that finalization, so it forgets nothing that binds it.
Damage that showed while running already took this path. Its record of its own votes begins at the archive's newest cut, so that a peer's memory of an older vote does not make it look old.
