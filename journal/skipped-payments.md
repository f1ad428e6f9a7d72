# Finding the payments that a path skips

**The problem.** A `return` keeps what a call has done, and sends its stacks home. Three checks in a row looked for that as the source was read from top to bottom, and model testers [got past each](bugs/return-still-keeps-goods-unpaid.md), with a later branch, a loop or a private method.

| Option | Why not, or why |
|---|---|
| More patterns in that pass | It cannot know what a later line, turn or caller pays |
| Refuse every stack that goes home unsaid | Change needs no code, by the manual. Nearly every source with a split would be refused |
| Refuse every branch on which a stack goes unpaid | Refuses `if (fee > 0) { deposit(...) }`, which does what it says |
| **Follow one token along every path** | Chosen |

`FlowGraph` turns compiled terms into steps, and works out backwards, to a fixed point, which places can still be paid. `Payments` then follows a token of each stack forwards. A path has few states, so they are all kept apart, and a method is followed once for each state that it is entered in.
A branch whose other way alone can pay the token has skipped it. The old checks' four kinds of state are deleted.

**What failed.**

- The first version forgot that a call uses its arguments. `UnpaidSalesTest` found that, and later a skip that was forgotten where two branches met. It runs random shops on the ledger, and compares what they sell with what they are paid.
- Treating a split's `else ()` as a skip refused a tester's sound contract for invoices, which splits `min(count(pay), due)`, and one of our own tests. An `else` that goes on is now [taken at its word](bugs/empty-else-waives-a-price.md).
- Suspecting every condition after a count [refused sound sources](bugs/optional-payments-refused.md).
- In a loop the next turn can always pay, which would hide a skip in this one. So each branch is also judged as if its turn were the last.

**The cost.** Of 82 services from the examples, the manual and testers' finds that compiled before with no imports, all still do.
