# `host start` makes no archive of a successor that joins before the old one leaves

- Ids: `ops5/early-successor-prunes`
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`FoundingCommandsTest.aSuccessorThatJoinsBeforeTheArchiveLeavesIsOneToo`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java)

**How it showed.** With the adding and the removing in two changes, the successor's config had no `archive`. It would be ready without the old receipts, and the runbook's next step destroys the old archive's key.

**Cause.** A new config was an archive's only if an archive on the host had already left, and a config is made once.

**Fix.** A key that is no founder's, with no config and no history, is made an archive if its host has one, member or not.

**Cost.** Every joiner on an archive's host becomes an archive. `pruneArchive` in place of `archive` in its config ends that.
