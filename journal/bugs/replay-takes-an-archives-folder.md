# `replay` overwrites the config of any follower that has `everyCut`

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`FollowCommandTest.aReplayLeavesAnAuditingArchivesFolderAlone`](../../tools/cli/src/test/java/tollgate/cli/network/FollowCommandTest.java)

**Cause.** That setting alone marked a folder as a replay's. An archive's then lost `archive` and its sources.

**Fix.** A folder is a replay's only if its config is one that `replay` would write.

**Cost.** None.
