# A plain name's `upgradable` mark can go unseen

- Ids: `plain/upgradable-mark-goes-unseen`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: [`PlainAndServicesTest.aCallerThatTakesAnUpgradableNameForFinalIsRefused`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java)
- Exposed: a plain caller whose `from` file lacks the mark, and users of a service that sends on such a name
- Meanwhile: import plain names without `from`, and read each one that a service imports with `tollgate name`

**Seen.** No command mentioned upgrades, and a till's publisher took 5,000.

**Cause.** The mark is one shape of the name's type. The merge compares only the shapes that a caller lists, and a service lists only those that it sends.

**Not tried yet.** The merge could refuse a caller that lacks the mark, behind a gate. A service cannot carry the mark, so that would also bar every service from such names.
