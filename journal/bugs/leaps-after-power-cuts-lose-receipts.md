# Two power cuts lost confirmed receipts for good, with every disk whole

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes of 0.8.0
- Test: [`SkippedHeightsTest.theServerOfEveryonesLeapLosesPowerToo`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java)

**How it showed.** Three of four validators lost power, and the fourth did as they came back. All became ready with the same gap in history, of up to 1,350 receipts.

**Cause.** History is synced only now and then, since a restart replays it. But a restarted validator leapt over the heights that it had lost, and so in the end did the one that had served the leaps. A fetched snapshot could do the same.

**Fix.** A validator skips no height that it may have signed until its own history has the receipts, from a peer or from running the cuts. See [the design](../the-last-copy.md).
