# One liar ended a history in the middle of a cut, while the archive was crowded

- Ids: `break-clients4/liar-ends-history-mid-cut`
- Status: fixed
- Found by: a model tester, on four validators with a proxy in front of two
- Test: [`HistoryTest.norByEndingInTheMiddleOfACut`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** A liar gave a true page that ended at `336.2` with no `more`, and then a true empty one to `336.0`. Both libraries ended there, with 2 of 122 receipts.

**Cause.** [The proof](liar-passes-a-crowded-archive.md) covers a page's heights, and not that nothing follows. So the client asks once more from its end, and goes on if that moves. It compared only heights.

**Fix.** It compares cursors. A history ends only where the next page is `pruned`, or at `1.0`.
