# The audit excused a timely call that was refused as late

- Ids: K71
- Status: fixed
- Found by: a model that wrote none of the audit, by planting faults in it
- Test: [`ServicesAuditTest.aCallThatWasQueuedInTimeIsRefusedAsLate`](../../tools/load/src/test/java/tollgate/load/audit/ServicesAuditTest.java), and `aLedgerThatQueuesNearlyAllIsClean` beside it

**Seen.** A history was changed so that a call was queued in time, and later refused as `import-retired` or as `expired`. The audit called the refusal justified. A ledger whose deadlines beat queued calls would have passed.

**Cause.** The checks of what ran had learnt to take a call's time from its first receipt. The check of refusals still took that of the refusal.

**Fix.** It takes the first receipt's too.

**Wrong guess.** With that alone, a true history on cuts of 18 deployments had three violations. Those bids were final while their auction's opening was still queued, and waited 10 s for it. They had lost their places, [as documented](../../docs/promises.md#waiting), so such a call is judged by the time of its refusal. Ten seeds with cuts of 7 are then clean.

**Not covered.** A call whose purse does not cover it beside its other queued calls also loses its place. The audit cannot see that, and would raise an alarm if the service ended meanwhile. No run has shown it. A refusal that comes in a later cut than its service's last word is still excused.
