# Sums over pages were wrong under writes, and `?height=` was ignored

- Ids: none
- Status: fixed
- Found by: a model tester. 18 of 20 sums over 10,000 rows were wrong beside 100 writes a second
- Test: [`PagesTest`](../../tools/cli/src/test/java/tollgate/cli/user/PagesTest.java), [`HoldsTest`](../../ledger/state/src/test/java/tollgate/state/HoldsTest.java), [`pages.test.ts`](../../clients/typescript/test/pages.test.ts)

**Cause.** Each page of a table, of a plain contract's state or of a purse's assets was read at the newest height. The router passed over parameters that a route did not know.

**Fix.** Validators [hold heights](../held-heights.md). Cursors carry theirs, the libraries refuse a later page that names none, and a route that cannot answer at a height refuses the parameter.
