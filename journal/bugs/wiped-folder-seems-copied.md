# A wiped folder that restarts before its first vote can be taken for a copy

- Ids: none
- Status: fixed
- Found by: a model tester, in a run with random power cuts
- Test: [`DataFolderTest.aWipedFolderIsNoCopyThoughItsLogsWereWrittenAtOnce`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**How it showed.** A validator that had started on an empty disk was restarted, or moved on to the next epoch, before its first vote. It logged that its folder was a copy, and in a stall would vote only once all others had answered.

**Cause.** A store notes its birth at its first vote. One with no such note counted as a copy if its logs were all written at once, and a wiped one's may have been.

**Fix.** [That rule is gone](restored-copy-unnoticed.md). A store with no note is now compared with the last cut that it voted for, and a wiped one has voted for none.

**What failed.** Noting the birth at the start. The store was then no longer empty, so every wiped founder built the whole genesis before it asked for a snapshot. No test saw that. An old script did, which needs such a fetch to set its scene.
That change was undone, and `DataFolderTest.lookingForACopyLeavesAnEmptyStoreEmpty` guards against it.

**Rejected.** Noting the birth just after the validator has looked at its store. A backup of 0.4.0 that was then laid over that store, before its first vote, would bring no birth of its own and would be trusted.
That would trade a wait for a risk of voting twice.
