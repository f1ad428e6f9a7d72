# `committee recover` takes a restored backup for a survivor, and a certified receipt is lost

- Ids: `ops5/recover-accepts-restored-copy`
- Status: fixed
- Found by: a model tester
- Test: [`RecoveryRefusalsTest.aCopyIsNoSurvivorUntilItsOperatorVouchesForIt`](../../tools/cli/src/test/java/tollgate/cli/user/RecoveryRefusalsTest.java)

A validator's folder was restored with its `KEY.voted`, and named as a survivor, which the manual forbids. In four of six runs the recovery ended, and every validator answered 404 for a certified receipt. In two it hung.

**Cause.** `recover` asked only the vote log. The validator knew that its folder was a copy, but in a recovery it takes the operators' word.

**Fix.** `recover` asks `CopyWatch` too, and refuses a survivor that is a copy. One that has voted since it was copied is no longer a copy.

**Cost.** The operator of a current copy that has not voted must delete `copied`, as the refusal says. A restored image of a device, with its `KEY.voted`, still passes, since nothing on the machine can tell.
