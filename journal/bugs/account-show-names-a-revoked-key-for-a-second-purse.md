# `account show` said that a revoked key signs for a second purse

- Ids: `account-show-names-a-revoked-key-for-a-second-purse`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

For a purse with a label it said that the first key signs, and left out the owners and the bot who could spend it.

**Cause.** Records lie only at main purses, and the lack of one was turned into a claim.

**Fix.** A purse file is answered with the account of each of its keys. For a bare address with no record, the command says only that.
