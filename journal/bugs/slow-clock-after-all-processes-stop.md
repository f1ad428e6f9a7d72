# After all processes have stopped, a slow clock whose vote is needed holds time back

- Ids: N42, K21
- Status: fixed
- Found by: a model developer, by reasoning
- Test: [`SlowClockTest.aSlowClockHoldsNothingBackIfOnlyTheProcessesHaveStopped`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)

The ledger's time stays behind by the length of the stop, as [after a power cut everywhere](slow-clock-after-a-blackout.md). Past 10 s, validators are `stale`.

**Cause.** A validator carries time on its monotonic clock, and forgets it when its process ends. The machine's uptime ran on.

**Rejected.** A data folder could store the machine's boot id, and the difference between the time that it carries and the uptime, and pass that to `inheritTime` at its next start.
But one boot id does not mean one clock. Containers with a time namespace or an uptime of their own share their host's, and so do machines that were cloned from one image of memory, which no process can see.
A data folder that moved between those would carry a time that is ahead, and fewer fast clocks than a quorum could then fire deadlines early, for good.

**Fix.** That difference goes with a [trace](../trusting-a-disk.md#machines-that-stayed-up) into shared memory, which no folder takes along, and which a clone copies together with its clock. It counts only under the same boot id and the same offsets of the time namespace.

**Cost.** None.
