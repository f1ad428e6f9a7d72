# On a slow disk, the wait for one leap to be saved causes more leaps

- Ids: none
- Status: open
- Found by: a model tester, before release 0.9.0
- Test: [`SlowLandingTest.theWaitForOneLeapToBeSavedIsNoReasonForAnother`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowLandingTest.java)

**Seen.** In the simulator, a validator whose syncs take 0.3 to 0.5 s leapt two to four times after one pause, and was ready within 11 s. One whose state and history took 1 s for each sync had leapt six times after 30 s, and was still catching up.
The tester suspected leaps without end. Real processes with syncs of 0.3 s did not show that, on an overloaded machine.

**Cause.** Since [a leap is saved before later cuts run](a-leap-was-relied-on-before-it-was-saved.md), which is new in 0.9.0, a validator falls behind while it saves. That wait counts towards the 1.5 s after which it leaps.

**Tried.** Unless the network stalls, ask for no leap during the save, nor for as long again. That left one leap at 0.3 to 0.5 s, and the time to be ready was the same within a second. At 1 s there were three, and it was filling after 23 s. The change is not in, since the other stories of leaps were not run on it.
