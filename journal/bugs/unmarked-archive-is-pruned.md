# An earlier release's small archive is pruned if its first start has a wrong config

- Ids: none
- Status: open
- Found by: a model developer, as what is left of [a tester's find](archive-forgotten.md)
- Test: [`RetentionMarkTest.anEarlierReleasesSmallArchiveOutlivesAWrongConfig`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java)
- Exposed: archives of 0.4.0 or 0.3.0 whose config loses `archive` before they first run 0.5.0, if they hold under 3 GiB or it sets `historyMiB`
- Meanwhile: start an archive from 0.5.0 once with `archive` set, before moving it or rewriting its config

**Cause.** Releases before 0.5.0 left no mark in an archive's data folder. A start refuses an unmarked one that has over 3 GiB of history under the default budget, and `host start` one that has lost its config.
Below the budget, an archive's folder is the same as that of a validator which has yet to prune. And a `historyMiB` that is smaller than the folder may be meant.

**Rejected.** Refusing every unmarked folder until its operator chooses. No validator could then be upgraded by a restart alone.
