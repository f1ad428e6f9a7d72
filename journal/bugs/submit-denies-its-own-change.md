# `committee submit` reports a failure for a change that has just taken effect

- Ids: none; seen while rerunning `record/handover-crash-loses-state`
- Status: fixed
- Found by: a model developer
- Test: [`MissedHandoverTest.aChangeThatTakesEffectWhileItIsBeingSubmittedHasNotFailed`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java)

**How it showed.** It exited 1 with "the change would begin epoch 6, but this is epoch 6", for the very change that had begun epoch 6.

**Cause.** The change had been handed in before, and ended the epoch between the command's look at the handovers and its own proposal.

**Fix.** After a refusal it looks again. If the epoch has ended, the handover says whether this change did it.
