# The simulator's club took a queued receipt for a run

- Ids: none
- Status: fixed
- Found by: the test suite
- Test: [`SimulationTest.servicesThatCallCollectSendUpgradeAndEndKeepThem`](../../tools/sim/src/test/java/tollgate/sim/SimulationTest.java)

**How it showed.** "A sweep was not what earlier cuts had paid", once a call that waits for its import got a `running` receipt.

**Cause.** The model booked each receipt that was no refusal as a run, so it booked such a call twice. No call to the club had been queued before.

**Fix.** Both of its books pass over queued receipts, and check the call by its final one. No check or seed changed. `ForgerTest` now expects that receipt for an orphan, where it expected none.
