# A guardian's proposal read as the account's own call

- Ids: `proposal-passes-for-the-owners`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

`verify` showed the account as the first `signer` of its own takeover, and `events` showed a bare receipt.

**Cause.** Particulars dropped the intent's role and change.

**Fix.** They have `role` and `newOwners` in both libraries and the API. A record has the rows that a signer sees, from `Roles`. `history` and `events` fetch them for every receipt of the empty block, even without `--intents`.
