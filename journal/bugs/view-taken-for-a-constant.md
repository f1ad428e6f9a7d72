# The prover takes a view for a constant

- Ids: `plain/view-taken-for-a-constant`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`PlainAndServicesTest.aViewsAnswerIsAsSuspectAsACallersValue`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java)

**Seen.** A stranger's rate of 0 locked a proved pot of 5,000.

**Cause.** Any primitive with fixed operands counted as fixed. One check made an exception for views.

**Fix.** `Trust.isFixed` is false for a view, and the exception is gone.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
