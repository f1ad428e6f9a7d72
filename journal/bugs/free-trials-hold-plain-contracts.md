# In a full ledger, trials that fail late hold all plain contracts for free

- Ids: none
- Status: open
- Found by: a model tester, by reading rules 9 before their release
- Test: [`FullLedgerTest.andHoldNoOtherCallUp`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java) is expected to fail. [`FullLedgerTest.trialsThatFailLateShareACut`](../../ledger/state/src/test/java/tollgate/state/FullLedgerTest.java) covers the part that is fixed
- Meanwhile: wait for the final receipt. A queued call keeps its time

**Seen.** In a full ledger, 40 calls each worked for four slices on trial, and were then refused at no charge. A close behind them waited 40 cuts.

**Cause.** A trial is free, and one such took all that a cut gave to trials. Nothing that is signed tells it from a long close, which must keep its place.

**Fixed in part.** Trials now get half of what their cut has left, which is about seven of these.

**To try.** Charge a trial that fails past its first slice for its steps, as a service's call pays when it aborts for room. That needs a receipt that spends fuel and keeps no effect.
