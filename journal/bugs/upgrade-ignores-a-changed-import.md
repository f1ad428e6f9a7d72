# An upgrade that imports another service still calls the old one

- Ids: `contracts/upgrade-ignores-a-changed-import`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`NamedColumnsTest.anUpgradeKeepsNamesAndLabels`](../../tools/cli/src/test/java/tollgate/cli/language/NamedColumnsTest.java)

**Seen.** A shop's new source imported a tariff of 100, and buyers still paid 900.

**Cause.** An import's label is in no program's bytes, and imports were matched by their local names.

**Fix.** `upgrade` and scenarios compare each label with the one that the service pinned at its birth.

**Cost.** None.
