# A payment that an account's first key built again paid twice

- Ids: `money/first-key-pays-twice`
- Status: fixed
- Found by: a model tester, on real validators, with both libraries
- Test: [`AccountsTest.soDoesOneThatTheAccountsFirstKeyBuildsAgain`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), and its twin in [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

**Seen.** A limited key paid 600. The owner built the payment again with the same nonce and window, and the shop got 1,200.

**Cause.** [The search for a twin](rebuilt-payment-pays-twice.md) ran only for an intent that lists approvers, and an account's first key lists none.

**Fix.** For any other deployment with a chosen nonce, the libraries first ask whether a signer's account has a record, and search if so. That costs such a deployment one proved read for each signer. [Twins that are in flight](twins-both-run.md) remain.
