# A liar's `pruned` with the reason `pending` hides an archive's `gap`

- Ids: none
- Status: fixed
- Found by: a model tester, by reading; it was not shown on processes
- Test: [`DenialsTest`](../../clients/java/src/test/java/tollgate/client/DenialsTest.java), and its like in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**Cause.** Of several errors with one code, a client keeps the first whose reason is `gap` or `pending`, whatever the code. A liar who came first could so hide `gap`, and a history would end with `more: false` above heights that an archive has.

**Fix.** `gap` counts only for `pruned`, and `pending` only for other codes.
