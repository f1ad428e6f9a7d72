# An account file did not find its keys through a link

- Ids: `account-file-loses-its-keys-through-a-link`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

One that was saved in a linked folder, or reached by a link, said that a key must sign.

**Cause.** Its paths were worked out from text, and the system resolves `..` from a link's target.

**Fix.** Both sides use real folders. When a signer is lacking, the key files that were not found are named.
