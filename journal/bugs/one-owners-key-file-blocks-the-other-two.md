# One owner's damaged key file stopped the other two

- Ids: `one-owners-key-file-blocks-the-other-two`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

An empty or remade key file made the account file unusable, even as an address.

**Cause.** Every listed file was read, and never compared with its entry.

**Fix.** Such a file is passed over, with a warning that names it. No key is read where only the address is wanted.
