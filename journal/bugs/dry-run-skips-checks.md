# `deploy --dry-run` passed what `deploy` refused, and `--out` asked a validator without saying why

- Ids: none
- Status: fixed
- Found by: a model tester, as leads
- Test: [`UserCommandsTest.aDryRunIsRefusedWhatItsDeploymentWouldBe`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`OfflineCommandsTest.aProductThatTheSupplyDecidesIsWrittenOnceItsAdviceIsFollowed`](../../tools/cli/src/test/java/tollgate/cli/user/OfflineCommandsTest.java)

**How it showed.** With a divisor of 0 in a timer's code, the dry run said "would be executed", and `deploy` said `always-faults`. Offline, `deploy --out` of a program with `count(m) * 3` said only that no validator answered.

**Cause.** A dry run skipped the checks of arguments, pins, built programs and tolls, though it fires no timer and makes no call. And the check for overflows needs the supply, which the network file does not hold.

**Fix.** A dry run gets the same checks, and `--allow-faults` overrides them. `--out` still asks if the largest possible supply would overflow, since a guess could lock a pot. Its failure now says so, and what will do offline.
