# A handover on the other branch of a fork is followed, and deletes the state

- Ids: `operator/fork-with-handover-destroys-branch`
- Status: fixed
- Found by: a model tester
- Test: [`ForkTest.aHandoverOnAnotherBranchStopsWhoeverHasGonePastItAndIsNeverFollowed`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)

**How it showed.** Past the fault limit, validators at height 593 heard that their epoch had ended at 160. They moved on and deleted their snapshots, and only then saw the fork.

**Cause.** A handover that was heard of was never held against the validator's own history.

**Fix.** It is, before anything else. Another certificate at its height, or any above it in that epoch, is a fork. A validator that has stopped follows no handover.
