# On a phone, the explorer cuts amounts in mid-number

- Ids: none
- Status: open
- Found by: a model tester, in Chromium, on 0.6.0
- Test: none yet

**Steps.** At 390 px, open a purse with a large balance of an asset, and a receipt that moves one.

**Expected.** Whole amounts.

**Seen.** A balance is cut in mid-number, held amounts are out of view, and words break into single letters.

**Cause.** Not traced.
