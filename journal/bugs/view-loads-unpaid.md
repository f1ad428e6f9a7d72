# A plain read of a view did not pay for loading imports that had been upgraded

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`PlainAndServicesTest.aReadPaysForLoadingImportsThatHaveGrown`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java)

**Seen.** A service imported five small ones, which then grew to 45 KB each. Plain code still read its view, though loading them takes more work than a read may. With 15 imports that is about 5.9 million ticks that no meter saw, by the price list. The slowdown was not timed.

**Cause.** The read was charged by the service's listing, which has its imports' sizes at its birth. A call counts the real loading in its cut, but a read's cut is thrown away.

**Fix.** The read adds up the programs that run now, and pays as it goes. Past the limit it faults, which `try` catches.
