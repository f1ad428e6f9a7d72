# Held money can change hands with no item in its owner's books

- Ids: K12, `commands/K12-held-money-leaves-no-item`, `plain/timers-deposit-only-comes-back`, `plain/long-message-keeps-its-prepaid`
- Status: fixed
- Found by: a model tester, [writing ten contracts](../ten-contracts.md)
- Test: [`ItemsTest.soIsItsRehoming`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), and two in [`BooksAddUpTest`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)

**Seen.** A purse's holds less its releases came to 610, while services held 10 for it. The rest had been paid out or rehomed in calls that did not move its balance. Prepaid fuel that is all burnt leaves no item either.

**Cause.** A receipt has items for a purse, and is in its history, only if it debits or credits that purse.

**Fix.** Under rules 7 `Bystanders` credits 0 to each purse whose legs do not cancel, after both engines have run. Clients of 0.6.0 then derive the same items, which a new kind of entry would not have allowed. A home that only passes money on is left out, or a loop of rehomings would add an index entry for each step. A plain rehoming that is put off to a later cut now remembers its new home.
`TrialBalance` keeps books from items alone. Each story of the ledger's tests holds them against the ledger after every cut, and so does the simulator at its end.

**Cost.** An escrow's payout has one more credit and one more index entry. `credits` can have entries of 0.
