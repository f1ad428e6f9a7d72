# Back loses the explorer's place in a history

- Ids: none
- Status: open
- Found by: a model tester, in Chromium, on 0.6.0
- Test: none yet

**Steps.** In a history press Older twice, open a row, and press Back.

**Expected.** The same place.

**Seen.** The first 25 rows, at the top.

**Cause.** Not traced.
