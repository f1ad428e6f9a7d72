# A change of owners whose receipt was late left no account file

- Ids: `late-key-change-leaves-no-account-file`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

After `no-receipt` and `submit`, the old key was revoked and the new file had never been written.

**Cause.** `account owners`, `allow` and `recover` each wrote their file after the receipt.

**Fix.** `Signing.change` writes it before sending, and removes it only if the change is known to have done nothing. `account show --save` also writes the file of a proposal.
