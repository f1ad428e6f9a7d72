# The explorer's search finds neither an asset's name nor `PUBLISHER@ID/label`

- Ids: none
- Status: fixed
- Found by: a model tester, in Chromium, on 0.6.0
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

**Steps.** Search for `PUBLISHER/bank/dollar`, as `balance` prints it, or `PUBLISHER@ID/label`.

**Expected.** The asset, or the service.

**Seen.** "No one, ever. Check its spelling", or a refusal.

**Cause.** The search knew only `publisher/label`.

**Fix.** It takes a pin, and works out an asset's id from its name. That takes a SHA-256 of its own, since a page on plain HTTP has none.

**Cost.** The page carries its own SHA-256.

**Without the fix.** Against 0.6.0's pages this fails its tests: the asset's page never comes.
