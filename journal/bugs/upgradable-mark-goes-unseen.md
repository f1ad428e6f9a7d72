# A plain name's `upgradable` mark can go unseen

- Ids: `plain/upgradable-mark-goes-unseen`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`PlainAndServicesTest.aCallerThatTakesAnUpgradableNameForFinalIsRefused`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java), [`DeceptionTest.soIsAnUpgradablePlainNameThatAServiceSendsOn`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Seen.** No command mentioned upgrades, and a till's publisher took 5,000.

**Cause.** The mark is one shape of the name's type. The merge compares only the shapes that a caller lists, and a service lists only those that it sends.

**Fix.** Under rules 7 the merge refuses a plain caller that lacks the mark, as `type-conflict`. A service cannot carry the mark, so that rule would bar every service from such names. Its users are told by the command, which now reads the mark from the ledger, for every name that a contract reaches.

**Cost.** A plain program that was built against a final source must be built again to call an upgradable name. Empty a purse that is bound to one before the switch.
