# A validator whose disk hangs says that it is ready, and does not vote

- Ids: `operator/hung-disk-says-ready`
- Status: fixed
- Found by: a model tester
- Test: [`StateOnDiskTest.oneWhoseDiskHangsIsNotReadyUntilItAnswers`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java)

**How it showed.** With `fdatasync` stuck, `/v1/ready` answered 200 for as long as was watched. The operator stopped another validator, and receipts stopped.

**Cause.** The others' certificates kept it current, and nothing watched its own syncs.

**Fix.** Each second an empty job goes to the two workers that use the disk. While one has waited 5 s behind votes, or 30 s behind history and snapshots, the validator is `catching-up`, and it logs why.

**Cost.** It may say `ready` for the first 6 s of a hang.
