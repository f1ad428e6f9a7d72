# A branch that is over 100 heights shorter never sees the fork

- Ids: `operator/fork-unseen-runbook-halts`
- Status: fixed
- Found by: a model tester
- Test: [`ForkTest.oneThatHearsOfAFarLongerBranchKeepsComparingCertificates`](../../tools/sim/src/test/java/tollgate/sim/stories/ForkTest.java)

**How it showed.** Past the fault limit, only the validator on the longer branch stopped. The others took their disks for old, and after the runbook no receipt came.

**Cause.** Its evidence raised their idea of the network's height. So they were `catching-up`, and only a `stale` validator kept comparing certificates.

**Fix.** Every validator that is not current compares them.

**Cost.** Four small requests a second while catching up.
