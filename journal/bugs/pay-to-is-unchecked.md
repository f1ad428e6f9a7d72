# A purse file's `payTo` could name another address

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`OfflineCommandsTest.aPurseIsTheSameInAnyOrderOfOwnersAndNoticesAnEdit`](../../tools/cli/src/test/java/tollgate/cli/user/OfflineCommandsTest.java), [`network.test.ts`](../../clients/typescript/test/network.test.ts)

**Cause.** Only `address` was held to the owners and label. So a file from a co-owner passed `purse show` with any `payTo`, which is the form that people copy from it. The command and the libraries never paid to that field.

**Fix.** Both fields are checked, in Java and TypeScript.
