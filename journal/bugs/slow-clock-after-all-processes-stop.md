# After all processes have stopped, a slow clock whose vote is needed holds time back

- Ids: N42, K21
- Status: open
- Found by: a model developer, by reasoning
- Test: [`SlowClockTest.aSlowClockHoldsNothingBackIfOnlyTheProcessesHaveStopped`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)
- Exposed: networks whose validators all restart, on machines that stay up, with no vote to spare and a slow clock
- Meanwhile: set the clock that the log names, or bring back another validator

The ledger's time stays behind by the length of the stop, as [after a power cut everywhere](slow-clock-after-a-blackout.md). Past 10 s, validators are `stale`.

**Cause.** A validator carries time on its monotonic clock, and forgets it when its process ends. The machine's uptime ran on.

**Considered, and not built.** A node could store the machine's boot id, and the difference between the time that it carries and the uptime, and pass that to `inheritTime` at its next start.
But one boot id does not mean one clock. Containers with a time namespace or an uptime of their own share their host's, and so do machines that were cloned from one image of memory, which no process can see.
A data folder that moved between those would carry a time that is ahead, and fewer fast clocks than a quorum could then fire deadlines early, for good. The stall ends as soon as the clock is set.
