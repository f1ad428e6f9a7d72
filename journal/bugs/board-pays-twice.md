# The freight board pays twice on a double click or a reload

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`client.test.ts`](../../network/api/src/test/browser/client.test.ts)

**Cause.** Each click signed a new call, and none was saved.

**Fix.** One call at a time for all tabs, saved before it leaves and resumed after a reload. A [second click](board-second-tap-pays-the-next-load.md) is ignored. The page also follows its purse, [reads every row](board-lists-one-page.md), retries its reads, and keeps its status in view.

**Cost.** In a stall the page takes no other call.

**Without the fix.** Each test fails against 0.6.0's page. Four first failed only because that page does not name the asset that it pays in, so we added that and ran them again.

| Step | 0.6.0's page |
|---|---|
| Double clicks | Four calls |
| Two taps on Award | Two calls |
| A reload in a call | No word of it |
| 60 loads | 50 listed |
| Dollars issued | Not shown in 45 s |
| A failed refresh | "Failed to fetch" stays |
| A reload with no validator in reach | No address or balance, and no reason |
| A failed bid on a phone | The reason is above the screen |
| A route that is too long | "MalformedError: …" |
