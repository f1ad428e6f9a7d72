# The freight board pays twice on a double click or a reload

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`client.test.ts`](../../network/api/src/test/browser/client.test.ts)

**Cause.** Each click signed a new call, and none was saved.

**Fix.** One call at a time for all tabs, saved before it leaves and resumed after a reload. A double click's second half is ignored. The page also follows its purse, asks for 1,000 rows and not 50, and keeps its status in view.

**Cost.** In a stall the page takes no other call.
