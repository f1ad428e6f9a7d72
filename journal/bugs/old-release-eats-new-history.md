# One start of an earlier release deleted confirmed receipts

- Ids: `operator/old-release-eats-new-history`
- Status: fixed
- Found by: a model tester, on real validators of 0.7.0 and 0.8.0
- Test: [`DataFolderTest.aFolderThatAReleaseHasWrittenInIsClosedToThoseBeforeIt`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**Seen.** After the switch to rules 8, all nodes were started once from 0.7.0, as by a stale unit file. Each exited, and said to go on with a newer release. In two runs, 463 of 500 and 909 of 1,000 confirmed receipts were then on no node.

**Cause.** Rules 8 store a large cut's receipts in groups, in files with the old name and a folder with the old stamp. 0.7.0 took them for damage and deleted them, if it got there before it had read the ledger's rules. With 2 million purses it did.

**Fix.** A release adds a stamp of its own before its first write. Every earlier release refuses a folder with a stamp that it does not know, and touches nothing.

**The cost.** A validator cannot go back to 0.8.0 on its folder, even before the switch. It must start empty, as after a lost disk.
Stamping only at the switch would allow that, but would leave a folder with rules 8 open to 0.7.0, and would bind every file to stay readable by 0.8.0.

A folder that only 0.8.0 has written in is still open to 0.6.0 and 0.7.0, since released code cannot change.
