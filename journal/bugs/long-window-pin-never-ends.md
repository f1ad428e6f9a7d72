# A call that pins an ended deployment with a long window waits 30 s, and gets the wrong refusal

- Ids: `ledger/long-window-pin-never-ends`
- Status: fixed
- Found by: a model tester
- Test: [`LongWindowTest.aCallThatPinsOneWhichHasEndedIsRefusedAtOnce`](../../ledger/state/src/test/java/tollgate/state/LongWindowTest.java)

**Cause.** A long window's id is kept by the time of its end, which a pin does not give. So the merge never saw that it had been judged.

**Fix (rules 5).** One that publishes a name is also put among the ids that are remembered for ten minutes, as one with a brief window is.
