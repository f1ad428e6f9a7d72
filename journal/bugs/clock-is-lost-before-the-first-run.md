# A reopened ledger lost the plain contracts' clock, if none had run yet

- Ids: none
- Status: fixed, before any release had it
- Found by: [the random histories](../histories-at-the-limits.md), at seed 1102 of 300 that were tried
- Test: [`ExtremeHistoriesTest.aReopenedLedgerHasTheClockOfOneThatHasRunNothing`](../../ledger/state/src/test/java/tollgate/state/ExtremeHistoriesTest.java)

**Seen.** Under rules 9 a reopened ledger counted 4 ticks more for a cut than one that had stayed open. Ticks decide where a full cut ends, so a restarted validator could have disagreed with the others.

**Cause.** The machine stores no counters while they are as at the genesis, and the new clock lies in that record. Plain calls that were queued before any had run moved the clock in memory alone.

**Fix.** The record is stored once the clock is set.
