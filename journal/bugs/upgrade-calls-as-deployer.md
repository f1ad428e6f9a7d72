# An upgrade whose imports named no source let a stranger pass as the deployer

- Ids: `contracts/upgrade-calls-first-version-as-deployer`, `break-prover/built-upgrade-speaks-as-deployer`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`MeaningTest.anImportIsTheFirstVersionsUnlessItsSourceIsAnother`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`MeaningTest.andUnlessItIsPinnedToAnotherDeployment`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** An upgrade passed a call on to the first version's `withdraw`, which tests for the deployer, and a stranger took the pot.

**Cause.** The prover knew the first version's names only by an equal `from`.

**Fix.** In an upgrade every import counts as the first version's, unless the two come from different files. A second tester got round that with a copy of the source, and with bytes that 0.4.0 built. So `deploy` checks again by the pins, which say whose each import is.

**What remains.** The libraries do not run `deploy`'s checks.
