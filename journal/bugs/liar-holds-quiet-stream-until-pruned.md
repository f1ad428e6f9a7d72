# One liar made a follower of a quiet purse miss a payment

- Ids: `users/liar-holds-quiet-stream-until-pruned`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.oneLiarDoesNotKeepAQuietFollowerInThePast`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.aLiarWhoPlaysTheArchiveSkipsNothingThatOthersKeep`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a liar who plays the archive"

**How it showed.** A liar answered "nothing yet" at the follower's own cursor, until the others had pruned that height. It was then taken for an archive, and moved the follower past a new payment.

**Cause and fix.** Both steps are closed: [a quiet page that lags far brings a third](cursor-index-out-of-range.md), and [an archive's word ends where the others' history begins](liar-ends-archive-history.md).
