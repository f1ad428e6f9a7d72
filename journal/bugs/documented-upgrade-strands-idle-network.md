# The documented upgrade of an idle network from before 0.3.0 leaves data that no release will run

- Ids: `operator/documented-upgrade-strands-idle-network`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`NodeCommandTest.aRefusedStartLeavesAnEarlierReleasesFolderAsItWas`](../../tools/cli/src/test/java/tollgate/cli/network/NodeCommandTest.java)

**Steps.** Found a network with 0.2.0, make a payment, and do just that, with no deployments meanwhile. Stop all, and start all from this release.

**Expected.** It runs, or refuses and changes nothing.

**Seen.** Validators stop: "cut 73 ran under rules 1 or 2 … Run release 0.3.0 until it has a snapshot". But 0.3.0 now refuses the folders ("belongs to another release"), and its snapshots have been deleted from all four. The manual says that a data folder needs no backup.

**Cause** in 0.6.0 (read, and it fits the files). An idle 0.3.0 takes a snapshot only every tenth minute, so half the time five minutes hold none. This release marks the folder (network/node/src/main/java/tollgate/node/host/DataFolder.java:148), and converts and deletes the old snapshots (network/validator/src/main/java/tollgate/validator/snapshot/SavedSnapshots.java:210-213), before ledger/rules3/src/main/java/tollgate/rules3/Books.java:63 finds that it cannot run the next cut.

**Fix.** Data that would need rules 1 or 2 is refused at once, and the changelog has the missing step.

**Cost.** Such a network must make a payment under 0.3.0, and run for two minutes more, before it upgrades.
