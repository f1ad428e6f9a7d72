# Any one liar in a crew silences it

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model that did not write the code, by reading
- Test: [`CrewsTest.norDoThoseThatAtOnceTellTheirCrewsToStandDown`](../../network/consensus/src/test/java/tollgate/consensus/CrewsTest.java)

**How it showed.** In a simulated committee of 128, a third sent each block at once to their crew mates alone. The honest members took that to mean that the region had it. Voters had to fetch most blocks from the leader.

**Cause.** Even a crew's first member stood down on a neighbour's word, and passed on only blocks that were new to it.

**Fix.** The first member passes on whatever a lane hands it, once, whatever it has heard. So a crew fails only if its first member lies.

| Waits in ms | Median | p90 | p99 |
|---|---|---|---|
| Before | 943 | 1,263 | 1,596 |
| Now | 587 | 686 | 866 |

**A wrong first try.** With no fault, copies of blocks rose past the test's bound of 1.2 for each member, to 1.25. A bundle took along blocks that its sender only stood by for, and their first members no longer stood down. Now it does not take those.
