# An escrow whose deadline was in seconds was returned at once

- Ids: `deadline-in-seconds`
- Status: fixed
- Found by: a model tester
- Test: [`TimeArgumentsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/TimeArgumentsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

Tomorrow in seconds is January 1970 in milliseconds. The receipt said that the pay was held, and a follow-up sent it home.

**Fix.** `TimeArguments` finds the parameters that a program takes as times, and refuses [a value that cannot be meant](../../tools/cli/README.md#times). `build` lists those parameters in its file, for TypeScript.

A test in the example would have changed the workload's bytes, and helped no other program. A rule on values alone would refuse a payment of 2,000,000,000 tokens.
