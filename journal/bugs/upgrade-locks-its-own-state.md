# An upgrade's own tokens could be locked for good

- Ids: `checker/upgrade-locks-own-state`
- Status: fixed
- Found by: a model that reviewed the loosened checks
- Test: [`MeaningTest.anUpgradeMayLockOnlyWhatTheNextOneGets`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** Strangers took a divisor in an upgrade's state to 0. Every payout then faulted, and 5,000 tokens stayed held, also after the next upgrade.

**Cause.** An upgrade's body was spared the check for faults that come on every call, as it can be replaced. But the next version gets only the names after `keeps`.

**Fix.** Only those are spared.

**Cost.** None for a program that would prove as a plain contract.
