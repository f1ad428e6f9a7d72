# Replacing a key turned two of three into one of three

- Ids: `replacing-a-key-silently-lowers-the-threshold`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

`account owners` with no `--threshold` left any one key able to empty the account, and printed nothing of it.

**Cause.** The default was 1, in `account recover` and TypeScript's `withOwners` and `recoveredBy` too.

**Fix.** The default is the present threshold, and too few owners for it are refused, except where guardians name a single one. Every change shows all who will have a right.
