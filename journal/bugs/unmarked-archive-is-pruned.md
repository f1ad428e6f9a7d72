# An earlier release's small archive is pruned if its first start has a wrong config

- Ids: none
- Status: fixed
- Found by: a model developer, as what is left of [a tester's find](archive-forgotten.md)
- Test: [`RetentionMarkTest.anEarlierReleasesSmallArchiveOutlivesAWrongConfig`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java)

**Cause.** Releases before 0.5.0 left no mark in an archive's data folder. A start refuses an unmarked one that has over 3 GiB of history under the default budget, and `host start` one that has lost its config.
Below the budget, an archive's folder is the same as that of a validator which has yet to prune. And a `historyMiB` that is smaller than the folder may be meant.

**Fix.** No unmarked folder that has history is pruned until one start has `archive` or `pruneArchive`. It starts, and warns. If its history begins with the genesis it runs as an archive.
Otherwise it fetches only what its budget asks for, since a validator that had pruned would fetch everything back before it was ready.

**Cost.** An ordinary validator that is upgraded from before 0.5.0 grows until its operator sets `pruneArchive`. That can be mended, and a deletion cannot.

**Rejected.** Refusing every unmarked folder until its operator chooses. No validator could then be upgraded by a restart alone.
