# One liar could make a reader miss receipts that few validators keep

- Ids: none
- Status: fixed
- Found by: a model developer, by reading, while mending [a related find](crowded-archive-is-skipped.md)
- Test: [`HistoryTest.aLiarLeadsNoReaderPastAnArchiveThatIsCrowded`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.aLiarWhoPlaysTheArchiveDoesNotHideThatReceiptsArePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`PageTallyTest`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** In both libraries, a liar played an archive with nothing to show while the true one said `busy`. Its empty page was believed, going forward and back, and the reader missed every old payment.
It needed no archive at all: a follower that had fallen behind what anyone keeps was led over the hole, where it should have been told `pruned`.

**Cause.** Where the others had pruned, one validator's word was taken that a page left nothing out. Four earlier fixes had each narrowed when, and none had ended it.

**Fix.** One rule: a reader moves on only over heights that two or three validators have searched, or [that are proved by `/v1/cuts`](../pages-from-several.md#where-others-have-pruned). Otherwise the read fails, as `pruned` or `not-ready`.
The rules for pauses, and for heeding a validator only so often, are gone.

**Cost.** History that fewer than two or three validators keep is read whole: every receipt of the network in those heights. A page then covers one to five seconds of that reading, and may be empty.
`tollgate history` gives up after `--timeout` with no receipt, and prints its cursor. More archives, or `--validator`, bring the old speed back.

On four real validators with one archive and 14,000 receipts, on a busy machine, one run each:

| Followers from `0.0` in one process | Each reading the cuts for itself | Sharing them |
|---|---|---|
| 1, Java | 1 s | 2 s |
| 100, Java | 38 s, and 19 were told `not-ready` | 4 s |
| 1,000, Java | all were told `not-ready` | 52 s, and 256 were told `not-ready` |
| 100, TypeScript | 74 s | 11 s |

None skipped a receipt. The first column was our first attempt.

**Not taken.** To believe an archive once every other member has been heard would keep the speed. But a liar who is the only "archive" would still hide a hole, and of 300 validators one is always unheard.

The tests of the rules for pauses went with those rules. `HistoryTest.norDoesItLeadAFollowerOverAnArchivesGap` stands in for them in Java; no TypeScript test pages through an archive with a gap in its middle.
