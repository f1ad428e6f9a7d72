# The kept names of columns made a sound service too large

- Ids: `kept-names-overflow-the-program`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceUpgradeTest.theNamesOfAMuchUsedTypeFitItsProgram`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** An upgradable service whose 50 views take and give 16 columns had 72,724 bytes, and was refused.

**Cause.** `KeptNames` had a line for each column at each use of its type.

**Fix.** It has one for each tuple, with a short digest of the names.

**Cost.** An upgrade cannot name a further column of a tuple that has some names.
