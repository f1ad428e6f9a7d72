# On a slow disk, the wait for one leap to be saved causes more leaps

- Ids: none
- Status: fixed
- Found by: a model tester, before release 0.9.0
- Test: [`SlowLandingTest.theWaitForOneLeapToBeSavedIsNoReasonForAnother`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLandingTest.java)

**Seen.** In the simulator, a validator whose syncs take 0.3 to 0.5 s leapt two to four times after one pause, and was ready within 11 s. One whose state and history took 1 s for each sync had leapt six times after 30 s, and was still catching up.
The tester suspected leaps without end. Real processes with syncs of 0.3 s did not show that, on an overloaded machine.

**Cause.** Since [a leap is saved before later cuts run](a-leap-was-relied-on-before-it-was-saved.md), which is new in 0.9.0, a validator fell behind while it saved. That wait counted towards the 1.5 s after which it leaps. It also counted as level right after the landing, and so served, though it ran no cut.

**Fix.** A leap that takes some time to save leaves a validator that far behind. So until it has caught up, it leaps again only if it is behind by 1.5 s and that time, or the network stalls. It counts as trailing during the save. Both disks of the test now take one leap.

**What failed.** To ask for no leap during the save, nor for as long again, left three leaps at 1 s. The first version of the fix still left two: the validator was no longer trailing, and had forgotten the save.
