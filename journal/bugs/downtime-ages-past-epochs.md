# A stop of all just after a handover can cost archives the last epoch's cuts

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`VotingArchiveTest.aStopOfAllJustAfterAHandoverDoesNotAgeTheEndedEpochsCuts`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)

**Cause.** A past epoch's cuts are pruned by cut time, which runs while all are down.

**Fix.** They age as all cuts do: by cut time, with at most a second for each cut, and no faster than the process runs. A first try counted only time in which this process saw cuts come. One that was cut off then kept them longer than `HandoverCrashTest` allows.

**Cost.** After a restart they stay a minute longer.
