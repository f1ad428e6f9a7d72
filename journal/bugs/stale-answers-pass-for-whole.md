# A validator that lacks the newest heights answers as if nothing were missing

- Ids: `operator/left-validator-hides-history`, `core/stale-page-skips-receipts`, `clients/history-hole-on-stale`, `clients/receipt-denied-by-cut-off`, `clients/events-replays-from-stale`
- Status: fixed
- Found by: a model tester
- Test: [`WholeHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/WholeHistoryTest.java), [`ApiTest.aStaleValidatorDoesNotSayWhatHeightIsNow`](../../network/api/src/test/java/tollgate/api/ApiTest.java)

**How it showed.** A validator that was cut off, or had left, said that a paid purse had no receipts, denied a saved payment, left hundreds of receipts out of the middle of a history, and gave its old height for `now`.

**Cause.** Receipts stay true, so a stale validator served every question about them. But many answers also say that there is nothing more. Going back in time, any cursor was lowered to the validator's top.

**Fix.** `Inquiries` judges each answer by what may be missing. A stale validator gives what it has, and says `not-ready` wherever newer heights could change the answer. No validator pages back from a cursor above its top; a ready one waits up to 2 s for it.
A stream that has caught up with a stale validator ends. It does so without an error, since a browser's `EventSource` would give up for good.

**Cost.** While the whole network is stalled, no validator gives the newest page of a history. Pages under a cursor, and receipts by id, are still served. A validator takes 5 s to see that it is cut off.
