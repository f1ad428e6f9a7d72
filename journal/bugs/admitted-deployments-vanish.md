# Admitted deployments get no receipt, and those who wait are not told

- Ids: `guards/full-program-table-loses-admitted`, the first lead under "Door"
- Status: fixed
- Found by: a model tester
- Test: [`AdmittedTest.everyCallOfANewProgramRunsThoughTheLedgerHasNoRoomToKeepIt`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`AdmittedTest.oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`AdmittedTest.aCrowdOfWaitersForOldReceiptsIsServedToTheLast`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java), [`CrowdedOutTest.itsSenderIsToldWhenTheLaneGivesUp`](../../tools/sim/src/test/java/tollgate/sim/stories/CrowdedOutTest.java)

**How it showed.** With the table of programs full, over half of the calls of a new program vanished. Another tester lost a few dozen of 160,905 that had no imports.

**Cause.** The door stripped a program from a call while another call carried it, though a full table does not keep it. After any three drops the lane forgot a deployment in silence.
That also lost one which three full cuts in a row had no room for, and one whose program's carrier was itself crowded out. Those two need no import and no fault, so they would explain the few dozen. The first is shown in the simulator; the tester's own run was not repeated.
Reading found two more: a copy that was dropped as a duplicate of one that the same cut did not judge, and a wait for an old receipt whose search met a full queue.

**Fix.** A call that was dropped for its program goes again in one block with the bytes. One that is crowded out keeps trying, unless its import is unpublished. A deployment now leaves the mempool only by being judged or withdrawn, and a withdrawal reaches every request that waits for the id. Searches for waiters have a queue of their own.

**Cost.** While the table is full, most calls of a new program take a second or third round. A program's bytes are still in one block at a time, since only one sponsor has paid for them.

**What remains.** The mempool is in memory, so a restart or a handover loses it. Those who wait then lose their connection, and send again.
