# A liar that padded true changes kept a returning validator leaping

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes of 0.8.0
- Test: [`LeapsTest.theOnlyNeighbourIsNotAskedAgainAndAgainIfItsTrueChangesTakeLongToMake`](../../tools/sim/src/test/java/tollgate/sim/stories/LeapsTest.java)

**How it showed.** The only other member of its region added 30 MiB of removals of keys that do not exist to each leap. The validator asked it twelve times running, and was ready after 24 s.

**Cause.** A server was judged by its fetch alone, and not by the seconds that its changes took to make. And a region's only other member had every turn.

**Fix.** The making counts, and a server that was not quick is not asked twice running. A padded leap still lands, and its padding is still written to the state's log: at most 32 MiB for each of the liar's turns.
