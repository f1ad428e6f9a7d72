# A total of all tokens ever paid in or out can be driven to overflow, and lock the pot

- Ids: `prover/turnover-overflows`
- Status: open
- Found by: a model, while it mended [running totals](running-total-overflows.md)
- Test: [`OpenBugsTest.aTotalOfTokensThatGoRoundAfterSomeTimeIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java) is expected to fail. [`LocksTest.tokensThatGoRoundCountEachTimeInATotalThatOnlyGrows`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java) passes
- Exposed: running contracts whose payouts work on a total that only grows, if a caller can pay in and take out the same tokens. With 10¹² tokens that takes 9 million rounds. `deploy` refuses a new one, unless the total is kept for each party or is sometimes lowered or reset, or the way out waits for a time, a phase or a named party, or is a drop of the caller's own payment, of a whole entry or of an item. The libraries do not run that check
- Meanwhile: take from the total what is paid out, or add to it under `if (total < 1000000000000000000)`

**Cause.** `deploy` took the tokens that pass through one place in a contract to come to the supply at most. That holds only if none passes twice. It was found by reading, and not run to the fault.

**Refused.** For a total that nothing lowers or resets, each way out now counts 2³² times, if anyone can take it at any time and it may give back tokens that were paid in. That is a payout to a party that the deployment does not name, or a stack that is dropped.

**What failed.** Counting each payment 2³² times refuses every map of balances that is also read for interest or a fee. Counting every refund beside the total refused a shop that gives change, so a caller's own tokens count only if the total counted them.

**Cost.** Of some 1,700 sources that proved, only this bug's own is refused.

**Why it is open.** A way out that waits for a time or a phase is trusted, since that is how a crowdfund refunds after its payments have ended. Showing that the two cannot overlap, or that each way out lowers the total by as much, needs relations between values, and the ranges have none.
