# Whose money a payment was

**The problem.** Exchanges credit deposits by `payment` items. Model testers made [a purse's own money pass for one](bugs/own-money-is-a-payment-by-a-decoy.md), and [a true one vanish](bugs/true-payment-is-netted-away.md). Each earlier fix judged sums, and each was broken: sums cannot say which stack reached a balance.

| Option | Why not, or why |
|---|---|
| Net a receipt's rehomings by party | Built twice, and broken twice |
| Store the purse that each coin was drawn from | A service's stack has a fixed size and a pool has any number of payers. A saver would be "paid" its own savings by strangers |
| Keep origins for a whole cut | Items would depend on who shared the cut, and no dry run could foretell them |
| Number the coins in a plain run's `source` | Rehomed runs would no longer merge, so a pot that is one run today would grow without end |
| Refuse a join of many origins | It would lock funds that already run |
| **Keep each coin's origin for one receipt, in memory** | Chosen. No stack is stored differently, and no call can fail by it |

Only the first and the last were built.

**The rule.** A coin that ends in a balance is a `payment` from whoever had it when the receipt began, unless that is the same purse. Any other that has changed hands is a `rehome`. A join puts its first stack's coins first, and a split takes from the front. Every purse in a leg is named, so the zero address no longer stands for many homes.

- **Services.** A stack's `Givers` are a rope, so joins and splits take logarithmic time. `Handovers` keeps them through cells, rows and timers, also between the turns of one receipt, and makes legs only as coins leave.
- **Plain code.** A rehomed run's `Origins` refer to the stack that it was made of, so rehoming a long pool still takes no time for each run. Paying it does, and is carried over cuts like the payment of any long stack. Its task then stores the origins.

**Limits.** Origins end with the receipt. A plain run that is carried between a `rehome` and a `deposit` has two receipts, and so has a stack that another deployment's work takes up in between. In plain code a stack of over 16 origins that is rehomed twice keeps `rehome` items for the home that it passed. They cancel, and its payments are exact.

**The check.** `RandomPaymentsTest` compares each receipt of random contracts with `CoinModel`, which follows single coins. 30 seeds of each engine agreed. The cost in throughput is unmeasured.
