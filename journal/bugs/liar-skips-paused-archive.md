# A liar leads a reader past an archive whose page is empty

- Ids: `apps/lead-empty-page`
- Status: fixed
- Found by: a model tester, by reading
- Test: [`HistoryTest.norWhatFollowsAnArchivesEmptyPage`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`PageTallyTest`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** With mock validators: two had pruned, the archive gave an empty page with `more`, and a liar an empty page to the present. The follower skipped all that only the archive had, in silence.

**Cause.** `PageTally` took an honest empty page to have nothing beyond it. One also ends before a gap, and after a cut of 5,000 receipts in which the cursor lies.

**Fix,** since [replaced by a proof](liar-passes-a-crowded-archive.md). Such a page holds the others back, and the client goes on from its end at once. A liar could then make a reader crawl, so each validator is heeded for eight in a row.
An honest one needs more only if it has eight gaps, with nothing for this reader between them.

Beside it: a liar whose page ended just where an honest one did could clear `more`. Now any page that ends there sets it.

**Cost.** Where only archives have a page, a liar can add up to 16 round trips to it.
