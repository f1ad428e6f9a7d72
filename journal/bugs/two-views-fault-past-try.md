# Two reads of a view fault past `try`

- Ids: `ledger/two-views-fault-past-try`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`PlainAndServicesTest.tryCatchesASecondViewForWhichNoWorkIsLeft`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java)

**Seen.** A body faulted as `work-limit`, and 500 went back to their payer.

**Cause.** Each read could have three quarters of a body's work, whatever was used.

**Fix.** Under rules 7 a read that would leave under an eighth fails, with a fault that `try` catches. The first attempt asked the meter what was left, and failed every read: a body is first tried with a small limit.

**Cost.** None.
