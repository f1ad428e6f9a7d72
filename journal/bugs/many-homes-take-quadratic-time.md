# Held tokens were looked up in quadratic time

- Ids: `kernel/many-homes-take-quadratic-time`
- Status: fixed
- Found by: a model tester
- Test: [`HoldsTest`](../../calculus/service-runtime/src/test/java/tollgate/runtime/HoldsTest.java)

**Seen.** A free dry run with 8,000 homes held the ledger for a second.

**Cause.** Each question about a purse scanned all fresh changes, or a whole group of the journal.

**Fix.** Changes are indexed by purse when first asked for. Their stored order stays.

**Cost.** The index takes memory once it is asked for. No result or format changes.
