# `verify` called a sound proof of an account's owners damaged

- Ids: `verify-calls-a-sound-account-proof-damaged`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

It refused what `account show --json` had printed.

**Cause.** A file of no known kind was read as a checkpoint.

**Fix.** It verifies such a proof and its readable fields, and names an unknown kind as such.
