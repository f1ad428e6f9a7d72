# A charge says that a deposit is held which its receipt gave back

- Ids: `ledger/charge-says-held-of-what-came-back`
- Status: fixed
- Found by: a model tester
- Test: [`BooksAddUpTest.aChargeHoldsNoDepositThatItsReceiptGaveBack`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)

**Seen.** An agent returned a shop's change. The receipt said that 1,000 were held, and nothing was.

**Cause.** The change opens the agent's purse, and the machine closes it at the end of the same cut. `Progress.joined` adds that refund to the credits, but keeps the first charge.

**Fix.** Under rules 7 a call's `Bill` gives its charge from all of the receipt's credits, once both engines have run.

**Cost.** None.
