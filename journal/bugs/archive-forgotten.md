# An archive whose config is lost deletes its old receipts

- Ids: `ops4/host-forgets-archive`
- Status: fixed
- Found by: a model tester
- Test: [`RetentionMarkTest`](../../network/node/src/test/java/tollgate/node/config/RetentionMarkTest.java), [`FoundingCommandsTest.anArchiveStaysOneWithoutItsConfigUntilItIsToldToPrune`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java)

**How it showed.** A host's folder and data were moved without the logs folder. The next `host start` pruned the archive to 2 GiB without a word: 0 of 50 old receipts were left.

**Cause.** Only the config said that a validator was an archive, and a missing or default one meant pruning.

**Fix.** Each start marks the data folder `history-is-archived` or `history-is-pruned`, before history is opened. A folder with the first mark keeps everything under any config, with a warning, unless `pruneArchive` is set.
Neither `"archive": false` nor `historyMiB` ends it, since default configs have the one, and a config copied from another validator may have the other.

Earlier releases left no mark. Their folder is refused if `host start` has no config for it, or if its history is half again as large as the default budget that its config has.

**Cost.** A new setting and flag. A validator that is upgraded within an hour of a flood may be refused until `pruneArchive` is set.
An earlier release's archive is not recognized if its first start with 0.5.0 has a wrong config, and it holds under 3 GiB or that config has `historyMiB`: it then looks like any other folder, or like one whose last hour is past a small budget.
