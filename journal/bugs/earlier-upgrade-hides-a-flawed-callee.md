# A flawed contract is paid through what an earlier plain upgrade left running

- Ids: none
- Status: open
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.whatAnEarlierPlainUpgradeLeftRunningIsReviewed`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java) is expected to fail
- Meanwhile: pay an upgradable plain contract only if you trust its upgrader

**Seen.** The second version of a contract left a listener on a kept name, which forwarded to a flawed pool. The third imported nothing, and sent each payment on that name. The command paid it.

**Cause.** The review takes the first version and the last upgrade. A name's record does not list those between.

**Why it is open.** To refuse every upgraded name would lock sound contracts. The upgrader could take the money anyway.
