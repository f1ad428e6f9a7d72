# A start that refuses an old network still marks its data, so the old release refuses it too

- Ids: `operator/refused-upgrade-locks-the-data`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`NodeCommandTest.aRefusedStartLeavesAnEarlierReleasesFolderAsItWas`](../../tools/cli/src/test/java/tollgate/cli/network/NodeCommandTest.java)

**Steps.** Run a network with 0.2.0. Stop all, and start each from this release, which refuses: "With release 0.3.0, set rules3FromMs…". Go back to 0.3.0 or 0.2.0.

**Expected.** The network runs as before.

**Seen.** "data belongs to another release … Choose another folder, or move it away". No release starts the network. The changelog's way back, "treat the disk as lost", would here destroy every copy of the ledger.

**Cause** in 0.6.0 (read, and seen in the folder). network/node/src/main/java/tollgate/node/Node.java:88 opens the data folder, which replaces `owner-v1-…` with `owner-v2-…` (host/DataFolder.java:147-153). The rules are checked only at line 100.

**Fix.** A refused start leaves the data folder as it was.

**Cost.** None. The folder is marked later in the same start.
