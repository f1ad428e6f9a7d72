# After a power cut everywhere, one slow clock and one latecomer halted the network for good

- Ids: none
- Status: fixed
- Found by: a model developer, in the simulator
- Test: [`SlowClockTest.oneThatLostItsDiskInAPowerCutEverywhereGetsReadyBesideASlowClock`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`SlowClockTest.allGetReadyThoughALiarShowsARightClockAndNeverVotes`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowClockTest.java), [`ClockTest.theClocksOfThoseWhoAreCatchingUpDoNotStandInForASlowOne`](../../network/consensus/src/test/java/tollgate/consensus/ClockTest.java)

**How it showed.** 670 new seeds of `tollgate sim` on 4, 7 and 13 validators were clean, but its clocks are only 3 s off and its committee never changes. A search with both, now [`RandomHandoversTest`](../../tools/sim/src/test/java/tollgate/sim/stories/RandomHandoversTest.java), stalled in 3 seeds of 280, one of each size.
All were up and a quorum's clocks were right. Yet for 140 simulated seconds each term finalized a cut or two and was skipped, and no validator became ready.

**Cause.** A leader counted the clock of a validator that did not vote yet. So it proposed a time that the slow one refused, whose vote was needed, and the term ended. After a skip it waited for the slowest clock, but only until one cut was final.
It takes six in a term to pass a fence, so the latecomer never came to vote. Nor did it resume from its log, since cuts kept being finalized. Between distant regions six cuts are under way before the first is final, which hid this from the tests of clocks.

**Fix.** The clock of a peer that says it is not ready counts towards no quorum, until it is in a certificate. And after a skip the leader waits for the slowest until six cuts are final, so that all become ready even beside a liar who shows a clock and never votes.

After the fix, 240 seeds of that test were clean.

**Cost.** A slow clock that is not needed, or a liar, holds time back for five more cuts after each skip.

**Not run** on real processes.
