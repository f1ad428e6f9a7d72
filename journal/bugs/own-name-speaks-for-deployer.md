# A stranger passes `caller() == deployer()` through a send on the program's own name

- Ids: `programs/own-published-name-speaks-for-deployer`
- Status: fixed
- Found by: a model tester
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.anUpgradeDoesNotCallItsOwnProgramAsTheDeployerForAStranger`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** Five vaults proved, and paid a stranger.

**Cause.** The check followed only single contracts from published names, and took any mention of the caller in a comparison or a match for a test.

**Fix.** It now starts from each receive that needs its caller, and looks at every send of the program's own that can reach it. Such a send is refused if others can set it off, unless it stands in the branch where the caller was found to be someone whom the deployment names.
That also closed open and registered names, quotes, the branch in which the test failed, and a comparison with the caller's own value.
One method of a published name that called another spoke for the deployer too, since the machine keeps the caller only for a receive that asks. The prover now makes it ask.

**Cost.** A test against an owner in the state no longer vouches for such a send. Those programs are refused, with advice.
