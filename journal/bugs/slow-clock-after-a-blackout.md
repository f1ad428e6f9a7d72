# After a power cut everywhere, a slow clock whose vote is needed holds time back

- Ids: N42, K21
- Status: no fix
- Found by: a model developer, by reasoning
- Test: [`SlowClockTest.aSlowClockHoldsNothingBackAfterAPowerCutEverywhere`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.norDoTwoFastClocksAfterAllHaveStopped`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)
- Exposed: networks that come back from a stop of all with no vote to spare, and with a slow clock
- Meanwhile: set the clock that the log names, or bring back another validator

All four lose power for an hour, and three come back, one with a clock that is an hour slow. The ledger's time then stays an hour behind: cuts go on, but validators are `stale` and new windows are `too-early`.

**Why there is no fix.** Take a second case: the stop lasts a moment, and two clocks come back an hour fast. Every disk, clock and message is the same in both, since no monotonic clock ran through the stop.
In the second, a jump would fire deadlines an hour early and could never be undone, and the promise is that fewer fast clocks than a quorum move nothing. So time must wait in both. The first test is expected to fail, and the second holds the other side.

[If only the processes stopped](slow-clock-after-all-processes-stop.md), the cases can be told apart.

**Weighed for 0.9.0: signed time from outside.** It would tell the cases apart, and so does setting the machine's clock from such a source, which needs nothing of the validator. Built in, it would add a party that every validator must trust and reach. It was not built.
