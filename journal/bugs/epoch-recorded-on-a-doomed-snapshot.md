# A second crash at a handover could leave a validator without its state

- Ids: none
- Status: fixed
- Found by: a model developer, reading its own change. No release had it
- Test: [`RunningHandoverTest.aRestartRecordsTheNextEpochOnlyOnAStateThatStays`](../../tools/sim/src/test/java/tollgate/sim/stories/RunningHandoverTest.java)

**How it showed.** A validator crashed after it had saved an epoch's last state, and before it had recorded the next epoch. Its restart recorded that epoch, and then for a moment had no snapshot to start it from. A power cut everywhere just then would have stranded the network.

**Cause.** The replay saves the last state again, and first deletes the earlier run's snapshot. The record had trusted that snapshot.

**Fix.** An epoch is recorded only once the writer owes no snapshot of its first height.
