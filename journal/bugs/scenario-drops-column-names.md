# A scenario forgot the names of columns

- Ids: none
- Status: fixed
- Found by: a model tester, in [ten contracts](../ten-contracts.md)
- Test: [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java)

**Seen.** `book.find(id).due` worked, but `let it = book.find(id)` and then `it.due` did not, nor did a name in a cell or a table's row. The error advised naming the columns, which the contract had done.

**Cause.** Values had the program's types, and only the source has the names.

**Fix.** Cells, tables and the results of calls, blocks and expressions take their names from the source, as TypeScript's bindings do.
