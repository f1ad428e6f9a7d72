# Terms read by id hide that a service's code has been replaced

- Ids: `clients/terms-by-id-hides-upgrade`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.anUpgradeShowsByNameAndById`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Steps.** Deploy `meter.rho`. Upgrade it to code that takes the whole payment. Read its terms by its id, which is the pin that users are told to keep.

**Expected.** The code that runs, or at least that there was an upgrade, and the admin.

**Seen.** `tollgate terms ID` shows only the first source, where an hour costs 100, and says `verified` twice. It says that the service can be upgraded, but not that it has been. TypeScript's `client.terms(id)` has no `admin` and no `upgrade`, just as for a final service. A call that pins that very id pays 5,000 for an hour.

**Cause** in 0.6.0 (read, and it fits). `network/api/src/main/java/tollgate/api/TermsRoutes.java:155` answers with the first deployment's intent and program alone. Only the route for a name adds `upgrade`, `upgradeCode` and `upgradable`. `clients/typescript/src/terms.ts:36` reads their absence as "none".

**Fix.** `name` and `terms` print one `ContractReport`. The route for an id looks up the contract's upgradable names, and adds what the route for a name does. Both libraries give the upgrade, the admin and what is posted.
A true source of code that has been replaced is `replaced`, and no longer `matches`.

**Cost.** A script that reads `checks.source` of an upgraded contract must read `upgradeTerms.checks.source`.
