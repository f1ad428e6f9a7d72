# A read within 2 ms of a drift was answered from the drifted state

- Ids: none
- Status: fixed
- Found by: the simulator, once a change of timing had led a seed to it
- Test: [`FailingReadsTest.aReadRightBehindADriftIsNotAnsweredFromIt`](../../tools/sim/src/test/java/tollgate/sim/stories/FailingReadsTest.java)

**Seen.** A validator whose state had just been spoilt gave a balance whose proof did not hold. A client would have refused it.

**Cause.** Reads within 2 ms [shared one check](../fast-reads.md) of the state.

**Fix.** Every read compares the root with the checkpoint's, which takes one hash. They still share the proof of a dummy purse.

**Without the fix.** The read is answered, with the certificate of the state before the drift.
