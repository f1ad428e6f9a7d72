# TypeScript never paid a service that was built against an upgraded import

- Ids: none
- Status: fixed
- Found by: a model tester, by reading the unreleased 0.9.0
- Test: [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** `build` and `bindings` with a network recorded the code that an upgraded import runs. The library then withheld every call, as "reviewed with other code for its imports".

**Cause.** It compared that record with the import's first program, and refused any upgrade.

**Fix.** It compares the code that runs. The import needs a review of its own as before, which the same file holds.
