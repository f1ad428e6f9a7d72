# In a full ledger, trials that fail late hold all plain contracts for free

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`FullLedgerTest.trialsThatFailLateShareACutAndPayForTheirSteps`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java)

**Seen.** In a full ledger, 40 calls each worked for four slices on trial, and were then refused at no charge. A close behind them waited 40 cuts.

**Cause.** A trial is free, and one such took all that a cut gave to trials. Nothing that is signed tells it from a long close, which must keep its place.

**Fix (rules 9).** Trials get half of what their cut has left, which is about seven of these. One that fails after its first slice is not refused: it runs as a root that burns the trial's steps, and faults as `no-room`. So it is a paid load like any other.

The test that was expected to fail demanded a wait of under three cuts. That was wrong: the same calls hold the line as long if they succeed, and must. The test now demands the payment, and still a wait of under 12.

**Left.** It pays no more than its own fuel, so steps that a contract has prepaid are undone for nothing. A model tester had 120 such trials pay 20 tokens each, against 13,725, and a close wait 2 cuts behind them.
