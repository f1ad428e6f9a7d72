# A follower from now was given old payments

- Ids: `users/now-replays-old-payments`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.nowIsNotWhereALiarsOldReceiptsEnd`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java)

**How it showed.** Asked for a busy purse's news from `now`, a liar gave its 200 oldest receipts. Java's `news` and `tollgate events` then went on from there.

**Cause.** `now` was found by merging pages. With an honest validator's new receipt they held more than a page may, and the merged page ended at its 200th.

**Fix.** `now` is the highest of the latest checkpoints that two or three validators show. A liar can neither lower it, nor certify a height that is yet to come.
