# The command refused an account's owner as the payer of its call

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.anOwnerPaysForItsAccountsCallAndGivesNoMore`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

**Seen.** `transfer --from firm.account --payer ann.key`, where Ann owns the firm, said that her key did not own the paying purse. A stranger's key worked.

**Cause.** A sponsor's signature may count for nothing but the fuel, and hers counted for the firm too. The libraries had been mended, and the command had not.

**Fix.** A key that was given for the caller may sign for it beside paying. The program still may not draw on the payer. `sign --sponsor` refuses as before, since a file's writer chose the roles, and now gives the true reason.
