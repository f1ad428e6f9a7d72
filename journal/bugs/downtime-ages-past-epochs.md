# A stop of all just after a handover can cost archives the last epoch's cuts

- Ids: none
- Status: open
- Found by: a model, by reading
- Test: none yet

**Cause.** A past epoch's cuts are pruned by cut time, which runs while all are down.

**Tried.** Ageing them by running time, as other cuts are, kept them longer than `HandoverCrashTest.anEpochsVotesAndCutsStayUntilTheStateThatReplacesThemIsHere` allows, and was undone.
