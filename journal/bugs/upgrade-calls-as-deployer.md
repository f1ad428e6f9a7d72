# An upgrade whose imports named no source let a stranger pass as the deployer

- Ids: `contracts/upgrade-calls-first-version-as-deployer`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [`MeaningTest.anImportIsTheFirstVersionsUnlessItsSourceIsAnother`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** An upgrade passed a call on to the first version's `withdraw`, which tests for the deployer, and a stranger took the pot.

**Cause.** The prover knew the first version's names only by an equal `from`.

**Fix.** In an upgrade every import counts as the first version's, unless the two come from files of different names.

**What remains.** A copy of the source under another name passes for another program, and built bytes name no files.
