# After an upgrade, any fault in the first version destroys the state

- Ids: `contracts/first-version-loses-upgrades-state`
- Status: fixed
- Found by: a model tester
- Test: [`RightPartyTest.andOneInTheFirstVersionPutsBackWhatAnUpgradeLeft`](../../calculus/machine/src/test/java/tollgate/machine/RightPartyTest.java)

**How it showed.** An upgraded method had last written a till's pot. A stranger's call to a method that was not upgraded faulted, the pot went home, and the till was dead.

**Cause.** [The earlier fix](upgrade-loses-the-pot.md) let an upgrade put back what the first version left, and not the other way round.

**Fix (rules 5).** In an upgradable program, what its publisher's other deployments left on its private names is state too. In a contract that took only versions' messages, the state is what its body sends again, as in a program with one version.

**Cost.** None.
