# Heavy calls that had waited shut everyone else out

- Ids: `ledger/waiting-heavy-calls-stall-everyone`
- Status: fixed
- Found by: a model tester
- Test: [`CutSharesTest.heavyCallsThatHaveWaitedLeaveRoomForNewOnesAndOthersThatWaited`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java)

**Seen.** Beside 800 delayed calls, transfers waited over 200 cuts.

**Cause.** The delayed come first, and the first call that did not fit ended the cut.

**Fix.** Under rules 7 delayed calls get half of the time. One that does not fit is put off, with its payer's later calls, until the others have run. The merge's order stays, since moving the delayed back would give their funds to later deployments.

**Cost.** In such a cut, calls of different payers can run out of merge order.
