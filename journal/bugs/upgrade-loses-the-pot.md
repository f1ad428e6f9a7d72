# After an upgrade, one bad call empties the contract

- Ids: `programs/upgrade-loses-the-pot`
- Status: fixed
- Found by: a model tester
- Test: [`RightPartyTest.aFaultInAnUpgradePutsBackWhatAnEarlierVersionLeft`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java), [`MeaningTest.anUpgradeIsCheckedForFaultsWithTheSortsOfTheFirstVersion`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** A successor divided by a caller's 0, and the pot went home.

**Cause.** The prover checked no program that published no name. And the machine took only a deployment's own messages for state, so an earlier version's bounced.

**Fix.** A successor's fields are callers' values, with the sorts that the first version tests. Under rules 5 a message on a name of the same publisher's, which one of its deployments sent, goes back after a fault.

**Cost.** None.
