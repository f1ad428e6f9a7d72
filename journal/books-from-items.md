# Books that add up

**The problem.** Balances were checked in every cut, and items never. Model testers who kept their own books showed eleven ways in which they were wrong. The widest was that [held money changed hands with no item](bugs/held-money-leaves-no-item.md).

| Option | Why not, or why |
|---|---|
| A new version of receipts, with each purse's held money | Anyone can put a receipt into anyone's history, so one payment would stop every older client |
| Derive items for every purse in a leg | Older clients would show other items for the same receipt, and no history would list it |
| Credit 0 to every purse in a leg | A loop of rehomings would add an index entry for each step |
| **Credit 0 to each purse whose legs do not cancel** | Chosen. The format stays, and each such purse's holdings were already metered |

Only the last was built. Since legs go [from a coin's origin](origins-of-money.md) a loop of rehomings leaves none, so every purse in a leg is now credited 0. Its cost in throughput is unmeasured.

**The check.** `TrialBalance` keeps books from items alone. The ledger's test harness holds them against holdings, deposits and supplies after each cut that carries no work, so every story and generated history tests them. The simulator compares what is held for each purse of the genesis. The audit may start at any height, so it checks each receipt by itself.

**Wrong guesses.** Netting a receipt's rehomings seemed to show whose money a payment was. A model tester broke that in both directions, and across receipts [nothing can show it](bugs/money-taken-and-paid-back.md). One unit of deposit for [a kept label](bugs/early-end-frees-the-label.md) seemed harmless, until two finds' controls showed purses that could no longer close.
