# Liars in several regions could make one relay ignore another for 10 s

- Ids: none
- Status: fixed
- Found by: a model developer, by reading, and then in the simulator
- Test: [`HostileTest.norDoFalseVotesThatItSharesWithOtherRelays`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java)

**Cause.** A relay shares its group's votes unverified, and checks them only with a quorum, which a made-up ballot never has there. Liars complete ten such ballots at another relay, which then blames the first for each false sum.

**What failed.** Checking a share whose ballot the relay has not voted for, either before sending or in the next turn. Both fail `ElectionTest.aStandInsFirstCutTakesWhatHasWaitedAndNeedsNoFetch` at seed 2.
That bound of 1.25 s holds only for some seeds: of seeds 1 to 16, the relay of 0.6.0 misses it on 7, today's on 5, and the one that checks in the next turn on 5.

**Fix.** A relay has at most four such shares open, and checks any more before it sends them. It checks the four when their view closes on another ballot, so a liar cannot go on slowly either. One false vote then makes it careful for ten minutes. Receivers forgive twice as many.

**Cost.** A pairing for each such check, which an honest network seldom needs.
