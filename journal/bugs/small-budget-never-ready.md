# With a small history budget, a validator fetches and prunes one height without end

- Ids: `upkeep/small-budget-never-ready`
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.aHeightThatIsPrunedAsSoonAsItIsFetchedIsNotFetchedAgain`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** With `historyMiB` 1 and one height of 3 MB at an archive, it stayed `filling`.

**Cause.** It wanted more while two volumes short of the budget, and pruned as soon as it was over. One height was larger than that slack.

**Fix.** What this run has pruned is not sought again.

**Cost.** One batch is fetched and pruned after each start.
