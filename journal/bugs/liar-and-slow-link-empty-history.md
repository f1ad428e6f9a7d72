# One liar and two slow validators make a history seem empty, or replay an old payment

- Ids: `break-clients/liar-and-slow-link-empty-history`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.oneLiarAndTwoSlowValidatorsDoNotEndAHistory`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), and in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** With two of four validators 1.2 s away, a liar's empty page made `history` say that there were no receipts, and set `now` to the genesis.

**Cause.** A page goes only as far as all its witnesses have searched, and more are asked if one holds it back. But once those were overdue, the read settled for what it had. A page that had not moved then read as the last.

**Fix.** A page back that has not moved, and `now`, wait for the further witnesses. If they never come, such a page is `unconfirmed`.

**Cost.** Those two reads wait for slow validators while the first witnesses differ.
