# A run that prints much loses faults from its receipts

- Ids: `ledger/faults-lost-from-receipts`, X16
- Status: fixed
- Found by: a model tester
- Test: [`ToldFaultsTest`](../../ledger/state/src/test/java/tollgate/state/ToldFaultsTest.java)

**How it showed.** Of 12 faults in a run that printed 2.4 MB, 5 were in its receipts.

**Cause.** When kept output grew too long, it went out in a `running` receipt, and that cut's faults were neither kept nor sent. Faults past 256 in a run, and past 32 in a cut, were dropped in silence too.

**Fix (rules 5).** Each fault is either kept for the final receipt or goes out in the `running` one. Past 32 in a cut, one more with the code `more-faults` says how many are left out.

**Cost.** A `running` receipt can have faults.
