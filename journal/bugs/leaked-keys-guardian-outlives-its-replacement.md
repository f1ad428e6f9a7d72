# A thief's guardian outlived the replacement of a leaked key

- Ids: `leaked-keys-guardian-outlives-its-replacement`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`DescriptionTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/DescriptionTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

A leaked key named a guardian. The owner replaced the key and was told nothing, and an hour later the guardian took the account.

**Cause.** `replacedBy` and `withOwners` carried the guardians over in silence.

**Fix.** The command and both libraries need a choice. Dropping them by default, like limited keys, was rejected: an owner would lose the way back from a lost key without having asked.
