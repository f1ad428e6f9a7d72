# A total of all tokens ever paid in or out can be driven to overflow, and lock the pot

- Ids: `prover/turnover-overflows`, `contracts/K6-turnover-voids-the-payout`, K6
- Status: fixed
- Found by: a model, while it mended [running totals](running-total-overflows.md)
- Test: [`LocksTest.alsoIfThePotIsInAnotherMessage`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java), [`TotalsTest`](../../calculus/prover/src/test/java/tollgate/prover/TotalsTest.java)

**Cause.** `deploy` took the tokens that pass through one place in a contract to come to the supply at most. That holds only if none passes twice. It was found by reading, and not run to the fault.

**Refused in 0.5.0.** For a total that nothing lowers or resets, each way out now counts 2³² times, if anyone can take it at any time and it may give back tokens that were paid in. That is a payout to a party that the deployment does not name, or a stack that is dropped.

**What failed.** Counting each payment 2³² times refuses every map of balances that is also read for interest or a fee. Counting every refund beside the total refused a shop that gives change, so a caller's own tokens count only if the total counted them.

**Cost.** Of some 1,700 sources that proved, only this bug's own is refused.

**What 0.5.0 left.** A way out that waits for a time or a phase is trusted, since that is how a crowdfund refunds after its payments have ended. Showing that the two cannot overlap, or that each way out lowers the total by as much, needs relations between values, and the ranges have none.

**Fixed in part, by [a blunt rule](../blunt-rules.md).** A total of payments that nothing lowers or resets may come to any size, whatever the ways out. `Turnover` is deleted. One that is lowered by too little, or kept for each party, is [the author's own arithmetic](../blunt-rules.md#where-no-blunt-rule-fits). Contracts that already run [keep the flaw](old-bytes-keep-their-flaws.md).

**Narrowed in 0.7.0.** Taking off a constant or a fraction that no split pays out no longer counts as lowering a total, so the tester's contract is refused.
`Passage` also refuses a total, one for each party included, that counts a payment which is not kept, or whose pot others can take from without lowering it. No source in the suite or the examples is newly refused.

Sums, products and differences of such fractions, as in `n - count(due) / 100 * 99`, no longer count either.

**What that attempt left.** It does not compare a whole count, or a stored number, with what is paid. Demanding exactly `count(due)` would refuse every contract that pays a balance with interest, or less a fee. Nor does it pair a total with a pot in another message.

**Tried, and undone.** Letting every total of payments come to any size refuses the open case too. But it refused six sound sources in `LocksTest`, among them a pot whose total falls by exactly what it pays, and a map of balances that is multiplied by 3.

**Fixed in 0.8.0.** Nothing is taken to stay within the supply. [A total is bounded only if every send shows that it follows its pot](../totals-follow-their-pots.md), or a test bounds it. That also refuses a total that falls by more than it pays, which could overflow downwards. A contract that already runs keeps its arithmetic, but [the command sends it nothing](../checks-stop-the-sending.md).

**Not built: wider numbers for running contracts.** It is not shown to be impossible. A fault on overflow is part of what stored bytes mean, since `try` uses it as a test, and a stored number's size is in the proved deposit and in receipts that older clients read. New rules would have to widen only values that never leave an expression. That would save `total * 3 / 100`, but not a total that itself passes 64 bits.
