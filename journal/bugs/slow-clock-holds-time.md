# One slow clock stopped the ledger's time when its vote was needed, and payments failed

- Ids: `timing/N42-slow-clock`, N42
- Status: fixed
- Found by: a model developer by reasoning, and a model tester on real validators
- Test: [`SlowClockTest.aSlowClockWhoseVoteIsNeededHoldsNothingBack`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java)

**How it showed.** Of four validators one was dead, and another's clock was set back by an hour. The other two went `stale`, and a payment was turned away as `too-early`.

**Cause.** A voter took only a time that its own clock had reached, so the leader had to follow the slow one.

**Fix.** By the clocks of the moment, one slow clock of three looks just like two fast ones, and those must move nothing. What differs is the past. So a validator whose clock is behind the ledger *carries* the time of final cuts forward on its
monotonic clock, and votes by that. It does so only as far as more clocks than may be faulty have come, and only if no more than may be faulty are short of it. The carried time is kept 500 ms behind, which is a voter's tolerance, so votes cannot ratchet it up.
It goes to the leader in an answer of its own, ahead of the answer to a poll, so the wrong clock is still named. `SlowClockTest.twoFastClocksOfThreeStillMoveNoTime` holds the other side. On real validators the case above now leaves the others `ready`, 0.6 s behind, and the payment runs.

**Cost.** While that vote is needed, the ledger's time runs about a second late. The leader and the slow validator must both run this release. [Restarts and handovers](slow-clock-after-a-stop.md) were mended later.
