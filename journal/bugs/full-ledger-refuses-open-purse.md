# A full ledger refuses a payment to a purse whose tokens are all held

- Ids: `ledger/full-ledger-refuses-existing-purse`
- Status: fixed
- Found by: a model tester
- Test: [`DepositTest.aFullLedgerPaysAPurseWhoseTokensAreAllHeld`](../../ledger/state/src/test/java/tollgate/state/DepositTest.java)

**Cause.** The merge took any address with no balance for a new purse. The machine also looked for the purse's deposit, which a purse of the genesis does not have.

**Fix (rules 5).** Both ask one question: a purse is open if it has a balance, a deposit or anything held.

**Cost.** One more read for a payee with no balance.
