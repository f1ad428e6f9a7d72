# Replacing one guardian lowered their threshold and their delay

- Ids: `money/replacing-a-guardian-weakens-recovery`
- Status: fixed
- Found by: a model tester, on real validators
- Test: [`AccountsTest.replacingAGuardianKeepsTheirThresholdAndDelay`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

**Seen.** Three of three with 30 days became two of three with 7 days.

**Cause.** `account guardians` took its defaults without looking at the present guardians, [as `account owners` had](replacing-a-key-silently-lowers-the-threshold.md).

**Fix.** Both stay unless they are given, and naming too few guardians for the threshold is an error. The libraries have no defaults.
