# After a fork was mended, a trace from the dropped branch kept a validator from voting

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.aTraceOfALaterEpochLastsOnlyUntilItsKeyHasVotedInThisOne`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java), [`RestoredDisksTest.norDoesItKeepALostDiskOutOfARecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** Of four validators, only one was on a branch that had had a handover. It emptied its data, and voted again. Then another was stopped, and this one was restarted cleanly.
No receipt came for 45 s. It logged no reason, and `resume` said that no one was waiting. Such traces also hung a recovery.

**Cause.** [The first fix for restored founders](one-restored-founder-forks.md) took a later epoch's trace as proof that this epoch had ended. That was a state of its own, with no way out.

**Fix.** The trace proves only that the disk is old, so the disk is lost, and comes back as any lost disk does. Its first vote replaces the trace, and deletes the later `KEY.voted-N`, which would have made it lost again at the next handover. The log names the file.

**Cost.** None.
