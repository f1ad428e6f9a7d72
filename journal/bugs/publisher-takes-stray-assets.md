# The publisher of a shared treasury could take what was donated to it

- Ids: none
- Status: fixed
- Found by: a model tester, [robbing ten contracts](../ten-contracts.md)
- Test: [`ServiceEndTest`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java), [`BooksTest`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java)

**Seen.** Dollars were paid to a treasury that needs two of three signers and names only tokens. The one key that had published it took them.

**Cause.** [The way out](payment-stuck-at-a-service.md) for assets that a service does not collect always led to the publisher. No author could change that, and no signer was told.

**Fix.** `ends never to heir` names who gets them, and the method is now `payHeir`. `prove`, `deploy` and `name` show the heir, read from the checked code.
It is still the publisher by default, or the plainest registry would need an address as an argument.
