# The audit blamed the ledger for refusing a bid behind a queued close

- Ids: none
- Status: fixed
- Found by: an overloaded run of the main job, on rules 9 before their release
- Test: [`ServicesAuditTest.soMayOneBeInTheCutOfItsCloseOnlyIfThatWasQueued`](../../tools/load/src/test/java/tollgate/load/audit/ServicesAuditTest.java)

**Seen.** One bid of 37,488 refusals was "refused without cause" as `import-retired`, a second before its lot's end. The seller's early close ran in the same cut.

**Cause.** A queued close ends its service at its own time, so the later calls of the cut that runs it are refused. The audit knew only of closes in earlier cuts. That this close was queued is inferred from the code: the record keeps no first receipts.

**Fix.** The audit accepts such a refusal, but only if the close was final strictly before the bid.
