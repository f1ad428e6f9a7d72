# A validator never fetched the cuts that it had skipped

- Ids: none
- Status: fixed
- Found by: a model reviewer, by reading 0.8.0
- Test: [`SkippedHeightsTest.skippedCutsAreFetchedLaterThoughOneSourceLies`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java)

**How it showed.** After a leap or a fetched snapshot, it called the intents of those heights `pruned` for good. Each leap left the network a copy short.

**Cause.** Only an archive noted the gaps in its log of cuts, and only one with sources filled them.

**Fix.** A voter notes a gap when its aged cuts move to that log, and the archive's filler asks the other members for it, as a follower would. That forgot its gaps at a restart, and has since become [one rule for all lacking cuts](../lacked-cuts.md).
