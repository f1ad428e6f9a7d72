# `verify` passed fields that it had not checked, and a part of a run as the whole

- Ids: `commands/verify-exact-forged`, `clients/verify-part-of-run`
- Status: fixed
- Found by: a model tester
- Test: [`UserCommandsTest.noFieldThatAReaderPrefersCanBeAddedToASavedReceipt`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.aLongRunIsNotPassedOffAsOverOrAsItsLastCut`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java)

A receipt of 10 tokens with `exact.wholeRun` added read as 1,000,000, and passed. A long run's receipt with `wholeRun` and `earlierReceipts` removed passed as if it were all.

**Cause.** Only the names that the true receipt has were looked for under `exact`, and `earlierReceipts` was optional, for files of 0.3.0.

**Fix.** `wholeRun` is always compared, and each name under `exact` must be a field's. `earlierReceipts` must be there if the receipt's own note names an earlier one, and the verdict says that it is only the last cut.
Fields that no proof covers are also listed in the JSON. It costs nothing.
