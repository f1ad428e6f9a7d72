# `committee recover` takes a restored backup of 0.4.0 for a survivor, and a certified receipt is lost

- Ids: `break-ops6/recover-accepts-backup-of-0.4.0`
- Status: fixed
- Found by: a model tester, who tried to break [the fix for later backups](recover-accepts-restored-copy.md)
- Test: [`RecoveryRefusalsTest.aBackupOfAnEarlierReleaseIsNoSurvivorEither`](../../tools/cli/src/test/java/tollgate/cli/user/RecoveryRefusalsTest.java)

**How it showed.** A backup from before the upgrade was restored and named as a survivor. `recover` took it, and every validator answered 404 for a certified receipt.

**Cause.** A copy of an earlier release's folder is known by the times of its logs. `recover` read the vote log first, which cuts off its reserve of zeros and so dates it anew.

**Fix.** It looks for a copy first, as a validator's start does. `format` is the only other command that opens a store, and it reads no log.
