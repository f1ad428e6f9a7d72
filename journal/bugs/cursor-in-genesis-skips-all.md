# A cursor such as `0.1` on a pruned validator skips every receipt up to the present

- Ids: `break-clients6/cursor-0.1-skips-all`
- Status: fixed
- Found by: a model tester
- Test: [`ShelfTest.aCursorWithinTheGenesisSkipsNothingThatIsPruned`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**How it showed.** A forward page from such a cursor was empty, and its cursor was the present height. No page gives such a cursor, but a reader may compute one.

**Cause.** The search began at height 0, which no span holds. A test meant for going back then reported no lack.

**Fix.** A forward search begins at height 1 or later, so the answer is `pruned`, as it is for the cursor `0`.
