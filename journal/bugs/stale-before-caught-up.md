# A validator that restarts across a handover says that it has caught up while it replays

- Ids: `record4/stale-before-caught-up`
- Status: fixed
- Found by: a model tester
- Test: [`ChangingCommitteeTest.oneThatRestartsAsItsEpochEndsHasNotCaughtUpWhileItReplays`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java)

**How it showed.** Killed between its epoch's last receipts and its last saved state, it came back with `/v1/status` 200, `stale` and height 0, and showed receipts.

**Cause.** Whoever knew of a handover and had history up to it was `stale`, whatever its ledger was doing. That was meant for one that has left.

**Fix.** One that stays must also have the last height certified. One that has left still shows its history, but `/v1/status` is 503 while it has no certified height.

**Cost.** None found. A first test cut the power and passed without the fix. The one that fails kills the process as soon as history reaches the last height.
