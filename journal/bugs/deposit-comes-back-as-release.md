# When a plain run frees over 32 deposits, the rest are booked as releases

- Ids: `plain/deposit-comes-back-as-release`
- Status: fixed
- Found by: a model tester
- Test: [`BooksAddUpTest.manyDepositsThatOneRunFreesComeBackAsDeposits`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)

**Seen.** After 100 entries were cleared in one call, their payer's `deposit` items added up to -138.

**Cause.** `DepositPool` queues each freed deposit past 32 as a `Task.Payment`, which does not know that it is a deposit.

**Fix.** Under rules 7 a queued payment says whether it is a deposit. That also covers a deposit of many homes that a slice has no room for.

**Cost.** A new form of stored task.
