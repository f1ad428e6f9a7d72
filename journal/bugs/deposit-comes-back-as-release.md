# When a plain run frees over 32 deposits, the rest are booked as releases

- Ids: `plain/deposit-comes-back-as-release`
- Status: open
- Found by: a model tester
- Test: [`BooksAddUpTest.manyDepositsThatOneRunFreesComeBackAsDeposits`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)

**Seen.** After 100 entries were cleared in one call, their payer's `deposit` items added up to -138.

**Cause.** `DepositPool` queues each freed deposit past 32 as a `Task.Payment`, which does not know that it is a deposit.

No fix has been tried yet.
