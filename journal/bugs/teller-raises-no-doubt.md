# `build` cleared an old teller whose bank was not known

- Ids: none
- Status: fixed
- Found by: a model tester, before the release of 0.7.0
- Test: [`AuditTest.anOldTellerIsNotClearedWhileItsBankIsUnknown`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** `build old.json` with no `--import` cleared for TypeScript a teller that `deploy` refuses as `pool-refund`.

**Cause.** `Publishers.is` was false of an unknown import, even when imports were assumed to be the worst. The check of an upgrade's `keeps` asked the same question.

**Fix.** For a built program, what is assumed of an import counts as known. A service's unknown plain imports are assumed to pool.

**Cost.** More built files are `unchecked` offline, and need `--import` to be cleared again.
