# A validator that hears its peers but is not heard goes on admitting

- Ids: none
- Status: open
- Found by: a model tester, twice on real validators, and then in the simulator
- Test: [`BoundsUnderFaultsTest.oneThatHearsButIsNotHeardAdmitsNothingAfterFiveSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: clients of a validator whose links fail in one direction. What it admits waits until they heal, or expires
- Meanwhile: use a client that sends a copy to another validator, as the Java and TypeScript ones do

**How it showed.** One admitted through a cut-off of 12 s, where 5 s at most is promised. Its deployments waited 12 to 13 s, and none was lost.

**Cause, by reading.** [A door closes](cut-off-door-admits.md) only once nothing is being finalized, and this validator still hears of every cut.

**Not tried.** Probing peers also when its own blocks stay out of the cuts. A censoring leader must not be able to close a door that way.
