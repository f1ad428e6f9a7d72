# The explorer's search finds neither an asset's name nor `PUBLISHER@ID/label`

- Ids: none
- Status: open
- Found by: a model tester, in Chromium, on 0.6.0
- Test: none yet

**Steps.** Search for `PUBLISHER/bank/dollar`, as `balance` prints it, or `PUBLISHER@ID/label`.

**Expected.** The asset, or the service.

**Seen.** "No one, ever. Check its spelling", or a refusal.

**Cause.** Not traced.
