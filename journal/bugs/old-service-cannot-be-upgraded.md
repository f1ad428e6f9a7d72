# A service with an asset named `token` could not be upgraded

- Ids: `old-service-cannot-be-upgraded`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceUpgradeTest.anUpgradeMayNameAnAssetTokenIfThatNameMeansNothingElse`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** With the name kept the compiler said to choose another, and with another it said to keep the name.

**Cause.** The new refusal of that name also held for upgrades, which must keep their names.

**Fix.** An upgrade may have such a variable, and then must not write `<token>`.

**Cost.** None.
