# `committee recover` takes a wiped or restored disk for a survivor, and the recovery hangs

- Ids: `upkeep/recover-accepts-wiped-survivor`, `break-saved/recover-accepts-restarted-wiped-survivor`
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.recoverTakesNeitherALostDiskNorAnOldOneForASurvivor`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Cause.** It asked only whether the folder had any file, and a validator that is started on an empty disk soon writes some.

**Fix.** It reads the vote log, as a start would. The log must be marked intact, and reach the view in `KEY.voted`. A survivor that is an epoch behind is refused as before, and is now told the cure.

**Cost.** None. A backup that was restored together with its `KEY.voted` is [another bug](recover-accepts-restored-copy.md).
