# The explorer verifies nothing

- Ids: K18
- Status: open
- Found by: a model reviewer
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts): "a balance that its validator has changed is not shown" is expected to fail
- Exposed: whoever believes a page. No result of the ledger
- Meanwhile: check with `tollgate name`, `receipt` or `balance`

**Seen.** A faulty validator's wrong balance is shown as it comes. A cell of an enumeration also had the type `String<24>`, and a table's columns had no names.

**Cause.** The validator that answers also serves the script, so no check in that script would be worth anything. The ledger's types have no such names, and a node never compiles a source.

**Fixed.** A service's page reads the declarations in its source. It shows each member's type as written, with the ledger's below it if that differs, and lists the enumerations and named types.

**Still open.** To verify takes a page that is served from elsewhere, built on the TypeScript client. Every page says that it is one validator's word.
