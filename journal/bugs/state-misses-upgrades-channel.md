# A kept name is listed as empty if only an upgrade sends on it

- Ids: `clients6/state-misses-upgrades-channel`
- Status: fixed
- Found by: a model tester
- Test: [`ContentsTest.aKeptNameIsKnownThoughOnlyAnUpgradeSendsOnIt`](../../ledger/state/src/test/java/tollgate/state/ContentsTest.java)

**Showed.** The first version listed `paid` after `keeps`, and only its upgrade sent on it. `state --channel paid` gave nothing, with exit 0.

**Cause.** `Spellings` learnt a name's word only from the first version's sends.

**Fix.** It also pairs the words after `keeps` with the names that the contract hands to its successor. No cut computes anything else.

**Left.** By reading, the pairing needs a `keeps` within 2,000 characters of its `upgradable`.
