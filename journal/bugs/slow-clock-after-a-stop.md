# While a slow clock's vote is needed, time that a stop has lost is not made up

- Ids: N42
- Status: open
- Found by: a model developer, in the simulator
- Test: [`SlowClockTest.norDoesOneThatRestartsMeanwhile`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)
- Exposed: networks with no vote to spare, in which a validator restarts with a slow clock
- Meanwhile: set the clock that the log names, or bring back another validator

A validator with a slow clock [carries time on](slow-clock-holds-time.md) from the last final cut that it saw. If it restarts while its vote is needed, the ledger's time stays behind by the length of that stop. Past 10 s the others are `stale`, and
new windows open late. Each handover adds about a second in the same way.

To make the time up, it would have to jump on the word of fewer clocks than a quorum, which is how two fast clocks once fired deadlines an hour early. Keeping the carried time across a restart, by the machine's uptime, would narrow this, and has not been tried.
