# When a validator died, two fast clocks of four made time jump

- Ids: `core/two-fast-clocks-jump-time`, `break-core/slow-clocks-in-turn-stop-time`
- Status: fixed
- Found by: a model tester
- Test: [`ClockTest.norIsOneThatMoreThanMayBeFaultyHaveDeniedWhenOneOfThoseDies`](../../network/consensus/src/test/java/tollgate/consensus/ClockTest.java), [`SlowClockTest.norDoTwoThatAreSlowInTurn`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)

**How it showed.** Three clocks were an hour fast for a moment, and one was corrected. Time crept, as it should. When a validator with a true clock died, it jumped by the 45 s since, and a timer paid. 0.4.0 did not do this: [carrying time](slow-clock-holds-time.md) brought it.

**Cause.** Two true clocks stopped the carried time from being used, but not from running on. It was dropped only if a quorum denied it, and even then each creeping cut started it again.

**Fix.** It is dropped when more clocks deny it than may be faulty, by their [ceilings](slow-clock-after-a-stop.md). It starts again only from a cut whose time has jumped, which a quorum has vouched for.

**The first fix had a bug,** which a second model tester found. A ceiling can be 3 s old, so two clocks that were slow in turn counted as two at once, and time crept for good. Each must now deny it again, to a probe sent after they all seemed to.

**Cost.** If more clocks than may be faulty have been slow, time creeps until a quorum's are right, even when fewer are slow by then.

**What cannot be told apart.** If the fourth validator is dead all along, a clock that is corrected looks just like one that has gone slow. Time then runs on from where a quorum had put it, no faster than it passes.
