# A validator that had not heard of a handover accused honest peers of a bad snapshot

- Ids: `record6/honest-peer-blamed`
- Status: fixed
- Found by: a model tester, on six validators of which two left
- Test: [`HandoverCrashTest.aWipedValidatorThatHasNotHeardOfAHandoverBlamesNoOneForTheLastState`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**How it showed.** A wiped validator, still in the old epoch, fetched that epoch's last state from a leaver. It logged `validator 5 served a bad snapshot`, and counted a bad server. No one had lied, and it was ready 10 s later.

**Cause.** A snapshot's anchor must hash to its checkpoint's cut. An epoch's last checkpoint holds a seal there, of the cut and the next lineup. Only the next committee knows that this height needs no anchor.

**Fix.** If a quorum has certified the checkpoint and only the anchor does not match, the server is dropped from that fetch without blame. Backfill checks no anchors, so it has no such flaw.

**Why it is safe.** Such a head is refused, as it was before, and the same server is dropped. Only the warning and the count are left out. `Head.beginRestoring` is unchanged, and every snapshot that is taken still passes it. Nothing that decides a vote is touched.

**Cost.** A liar who forges only the anchor is not named. It could always be dropped unnamed, by answering that it has nothing.

**Rejected.** Taking that snapshot in the old epoch. Its anchor could not be checked without the lineup, and consensus would restart from it.
