# A nearly full ledger refuses payments by `atomic` blocks

- Ids: none
- Status: fixed
- Found by: sending the workload both ways to a devnet of 16 MiB, filled with auctions
- Test: [`ServiceCallsTest.aBlockThatOnlyPaysMayUseTheRoomThatIsKeptForCalls`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java)

**How it showed.** All 91 transfers and settlements between open purses were refused as `no-room`. Their plain twins ran. Nothing was lost.

**Cause.** A block puts up a unit for each payment, whoever the payee is. One with no import counted as a new program, and those stop at 15/16 of the capacity.

**Fix.** Every `atomic` block counts as a call. That opens no new way to fill the last sixteenth, since a call to one's own service could already.

**Left.** With the whole capacity in use, a block that draws is still refused, and a plain transfer to an open purse is not. To match it, the proof would have to name the payees.
