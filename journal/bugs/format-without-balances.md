# `format` passed without the list of balances

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`FoundingCommandsTest.genesisNeedsOnlyCardsAndEachOperatorFormatsOnce`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java)

**How it showed.** `format` succeeded, and the validator then could not start. The runbook for a lost disk did not name the file among those that a start needs.

**Fix.** `format` and `host format` check `balances.bin` before they write anything. They and a start say `wrong-balances` if it is missing, too.
