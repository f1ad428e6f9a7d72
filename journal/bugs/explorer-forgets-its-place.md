# Back loses the explorer's place in a history

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.6.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Steps.** In a history press Older twice, open a row, and press Back.

**Expected.** The same place.

**Seen.** The first 25 rows, at the top.

**Cause.** Each visit built the page anew, and scrolled to its top.

**Fix.** Each entry of the browser's history remembers its number of pages and its scroll. They are read again, so newer receipts push the rows down.

**Cost.** Back asks the node again for each page that was open.

**Without the fix.** Against 0.6.0's pages this fails its tests: Back shows 25 rows of 30.
