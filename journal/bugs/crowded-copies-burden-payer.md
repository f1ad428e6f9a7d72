# Copies of a deployment that was crowded out add to its payer's load

- Ids: the second lead under "Door"
- Status: fixed
- Found by: a model tester
- Test: [`AdmittedTest.oneThatCutAfterCutHasNoRoomForKeepsTryingAtNoCostToItsPayer`](../../tools/sim/src/test/java/tollgate/sim/stories/AdmittedTest.java)

**How it showed.** By reading. Any lane could send a victim's call again and again, and push the victim past its share.

**Cause.** `Bookkeeper` counted each entry that was crowded out as its payer's waste.

**Fix.** It counts once for each id, among the last 8,192.

**Cost.** A payer's own retries of one deployment are free too.
