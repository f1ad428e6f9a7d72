# The audit takes a queued receipt for a run

- Ids: none
- Status: fixed
- Found by: [a run on 300 validators](../full-load-faults-on-real-machines.md), before release
- Test: [`ServicesAuditTest.aReceiptThatOnlySaysQueuedIsNoPartOfTheRun`](../../tools/load/src/test/java/tollgate/load/audit/ServicesAuditTest.java)

**Seen.** Two audits reported 23 and 32 violations, such as "Bid … was debited {}", after a stall had filled some cuts.

**Cause.** Under rules 8 a deployment that a full cut queues gets a first receipt that moves nothing. Only the check of verdicts knew that.

**Fix.** The checks of payments, escrows and services read `Cut.outcomes()`, which leaves those out.

**Without the fix.** The test's true history has violations.

**A second kind.** An overloaded run reported 33 violations: bids that ran just after their auction's end, and the ends that paid them. They had been queued in time, and the end had waited, as promised. The check of services now judges a call by the time of its first receipt, and that run's record is clean.

**A third.** After [a power cut](../power-cut-on-real-machines.md), one audit of eight said that an auction had not gone to its best bid. Its opening and four bids had been queued before its end, and ran in two cuts after it. The best of the four won, and the check of services agreed. The check of winners let no bid win after the first cut that was due. Both checks now take the time from `QueuedTimes`. Test: `LateClosesTest.noBidMayWinAfterTheCutThatWasDueUnlessQueuedInTime`.
