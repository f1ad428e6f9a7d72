# Terms read by id hide that a service's code has been replaced

- Ids: `clients/terms-by-id-hides-upgrade`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** Deploy `meter.rho`. Upgrade it to code that takes the whole payment. Read its terms by its id, which is the pin that users are told to keep.

**Expected.** The code that runs, or at least that there was an upgrade, and the admin.

**Seen.** `tollgate terms ID` shows only the first source, where an hour costs 100, and says `verified` twice. It says that the service can be upgraded, but not that it has been. TypeScript's `client.terms(id)` has no `admin` and no `upgrade`, just as for a final service. A call that pins that very id pays 5,000 for an hour.

**Cause** in 0.6.0 (read, and it fits). `network/api/src/main/java/tollgate/api/TermsRoutes.java:155` answers with the first deployment's intent and program alone. Only the route for a name adds `upgrade`, `upgradeCode` and `upgradable`. `clients/typescript/src/terms.ts:36` reads their absence as "none".
