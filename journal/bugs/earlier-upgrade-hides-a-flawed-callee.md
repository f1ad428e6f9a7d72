# A flawed contract was paid through what an earlier plain upgrade left running

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.whatAnEarlierPlainUpgradeLeftRunningIsReviewed`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** The second version of a contract left a listener on a kept name, which forwarded to a flawed pool. The third imported nothing, and sent each payment on that name. The command paid it.

**Cause.** The review took the first version and the last upgrade. A name's record did not list those between.

**Fix.** A name's answer lists `otherUpgrades`: those that still have a receive which holds or waits on one of the first version's private names. The machine has kept that index since rules 5, for tests of absence, so no rule changed. They are reviewed with their imports. One that has left nothing waiting is not held against the name. Past 64 of them the name is unchecked.

**Weighed.** To refuse every name after its second upgrade would lock sound contracts. To walk all that mentions a kept name takes as long as the state is large.

**Limits.** A validator of 0.8.0 lists none. And the review follows imports, not names that lie in a contract's state, whichever version or caller put them there.
