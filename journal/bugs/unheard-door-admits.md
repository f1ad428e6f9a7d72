# A validator that hears its peers but is not heard goes on admitting

- Ids: none
- Status: fixed
- Found by: a model tester, twice on real validators, and then in the simulator
- Test: [`BoundsUnderFaultsTest.oneThatHearsButIsNotHeardAdmitsNothingAfterFiveSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)

**How it showed.** One admitted through a cut-off of 12 s, where 5 s at most is promised. Its deployments waited 12 to 13 s, and none was lost.

**Cause, by reading.** [A door closes](cut-off-door-admits.md) only once nothing is being finalized, and this validator still hears of every cut.

**Fix.** A door says `busy` once cuts have gone by for 4 s while a block of its own was out (`PassedOver`), and opens at the first cut that has one. A gap between two cuts counts for half a second at most, so a stall closes nothing.
A leader that censors is replaced sooner, by objections. If one were not, the door's clients would still be better off elsewhere. The test passes unchanged.
