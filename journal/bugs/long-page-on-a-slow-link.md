# On a slow link, TypeScript never finished a long page

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`work.test.ts`](../../clients/typescript/test/work.test.ts), "a page whose cursors take long to check on a slow link is cut short, and not lost"

**Cause.** A cursor in the right half of its cut is checked with the checkpoint below, eight requests at a time. A page of 200 could take 25 round trips, all within one request's 10 s. So past 400 ms a round trip it timed out at every validator.

**Fix.** After 3 s of this, the page ends with the last cursor that was checked, and has `more`. We did not stop the read's clock instead, since a liar could then hold it.

Java allows each of these requests its own time, so there only the read's patience, which is an option, bounds them.
