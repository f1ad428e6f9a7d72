# Held money can change hands with no item in its owner's books

- Ids: K12, `commands/K12-held-money-leaves-no-item`, `plain/timers-deposit-only-comes-back`, `plain/long-message-keeps-its-prepaid`
- Status: open
- Found by: a model tester, [writing ten contracts](../ten-contracts.md)
- Test: [`ItemsTest.soIsItsRehoming`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), and two in [`BooksAddUpTest`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)
- Exposed: books that take holds less releases for what contracts still hold. Balances and `payment`s are right
- Meanwhile: read what is held from `tollgate balance`

**Seen.** A purse's holds less its releases came to 610, while services held 10 for it. The rest had been paid out or rehomed in calls that did not move its balance. Prepaid fuel that is all burnt leaves no item either.

**Cause.** A receipt has items for a purse, and is in its history, only if it debits or credits that purse.

**The fix that is not built.** Mints and burns credit their home with 0. Doing that for every leg would close the gap, but would add a purse and an index entry to each escrow's payout. That cost is unmeasured.
