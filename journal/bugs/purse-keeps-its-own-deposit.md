# A purse is charged for opening itself, and never gets that back

- Ids: `plain/purse-keeps-its-own-deposit`
- Status: fixed
- Found by: a model tester
- Test: [`BooksAddUpTest.aPurseWhoseTokensAreAllHeldIsNotChargedForOpeningItself`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)

**Seen.** A service held all of a purse's tokens, and a timer deposited them there. One deposit stayed held for good.

**Cause.** `DirectCalls.hasPurse` does not count what services hold, so the purse is opened again at its own expense. That deposit then keeps it open.

**Fix.** Under rules 7 the merge and both engines ask `Pricing` whether services hold anything for a purse, or have paid it in this cut.

**Cost.** One more read for each payee with no balance. A purse that already keeps its own deposit goes on doing so.
