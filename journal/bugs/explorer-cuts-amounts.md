# On a phone, the explorer cuts amounts in mid-number

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.6.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Steps.** At 390 px, open a purse with a large balance of an asset, and a receipt that moves one.

**Expected.** Whole amounts.

**Seen.** A balance is cut in mid-number, held amounts are out of view, and words break into single letters.

**Cause.** Tables of amounts kept their columns, and scrolled sideways with no sign of it.

**Fix.** On a phone each cell has a line of its own, with its heading.

**Cost.** Those tables are taller on a phone.

**Without the fix.** Against 0.6.0's pages this fails its tests: the table of assets is wider than its card.
