# In TypeScript, calls that were read from `feed` lost their arguments' names

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** `client.particulars` gave no names for a feed's receipts, where 0.8.0 gave them.

**Cause.** Names are shown only if a receipt's proof shows rules that compare them. A feed's receipts are proved by their cut, and have no proof of their own.

**Fix.** The library remembers the rules of each receipt that the feed gives. A copy of that object has none.
