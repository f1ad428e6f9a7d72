# The freight board still lists only one page of loads

- Ids: none
- Status: fixed
- Found by: a model, writing a test for each step of [the board's first bug](board-pays-twice.md)
- Test: [`client.test.ts`](../../network/api/src/test/browser/client.test.ts), with pages cut to 25 rows

**Cause.** The first fix raised the page from 50 rows to 1,000. The next load's budget was still taken, with no way to see or cancel it.

**Fix.** It reads on while a page has `more`.

**Cost.** Each change reads every row again.
