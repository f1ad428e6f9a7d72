# While a slow clock's vote was needed, time that a restart had lost was not made up

- Ids: N42, `core/slow-clock-loses-time-in-a-stall`
- Status: fixed
- Found by: a model developer, in the simulator, and a model tester
- Test: [`SlowClockTest.norDoesOneWhoseLinksStall`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.norDoesOneThatRestartsMeanwhile`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.norDoHandovers`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`ClockTest.onSlowLinksOnlyAClockThatIsSlowIsNamed`](../../network/consensus/src/test/java/tollgate/consensus/ClockTest.java)

**How it showed.** One of four was dead, and another came back after 20 s with a slow clock. The ledger's time stayed 21 s behind, so the others were `stale` and payments were `too-early`. Each handover lost a little more.

**Cause.** A validator with a slow clock [carries time on](slow-clock-holds-time.md) from the last final cut. After a start it took that cut for new.

**Fix.** Its peers know how long ago that was, by their monotonic clocks, which a wrong wall clock does not move. They tell whoever joins, who believes a time once more have told it than can lie. So the time is never
ahead of one that an honest validator has seen pass. Fast clocks, even with a liar, still move nothing, and three tests hold that. At a handover the figure stays in the process.
Carrying now needs a quorum's clocks to be known, or liars past the limit could have stood for all of them.

**Late answers no longer pass for slow clocks.** The tester held a link for 30 s. The old clocks in the answers that then came seemed to deny the carried time, which was cut back for good.
On links of 3 s the log called sound clocks slow, since polls share a nonce and an answer was timed against a later one. Both now go by a ceiling on each clock: its answer to a probe whose nonce holds the time, plus the whole round trip.

**Cost.** One more small frame to each validator that joins. More peers than may be faulty must run this release. Older ones take the frame for a clock, which the next frame corrects.

**Left.** [A stop of nearly all](slow-clock-after-a-blackout.md).
