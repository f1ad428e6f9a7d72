# The explorer lists an enumeration as `String<24>`, and verifies nothing

- Ids: none
- Status: open
- Found by: a model reviewer
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)
- Exposed: whoever believes a page. No result of the ledger
- Meanwhile: read the source beside it, and check with `tollgate name`, `receipt` or `balance`

**Seen.** A cell of an enumeration has the type `String<24>`, and a table's columns have no names. A faulty validator's wrong balance is shown as it comes.

**Cause.** The ledger's types have no such names, and a node never compiles a source. The validator that answers also serves the script, so no check in that script would be worth anything.

**Fix.** None yet. It takes a page that is served from elsewhere, built on the TypeScript client, with a reader for the source's declarations.
