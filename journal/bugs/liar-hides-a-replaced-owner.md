# One validator's word made `account show` name a revoked key

- Ids: `liar-hides-a-replaced-owner`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

A validator that claimed rules 7 in its status made 4 of 18 answers leave out the only key that could sign, under "verified here".

**Cause.** `Ownership` and `DepositQuote` took the rules from one unproved status.

**Fix.** They take them from a certified checkpoint. The owners behind a proved record are read at its height or later.
