# A total of all tokens ever paid in or out can be driven to overflow, and lock the pot

- Ids: `prover/turnover-overflows`
- Status: open
- Found by: a model, while it mended [running totals](running-total-overflows.md)
- Test: [`OpenBugsTest.aTotalOfTokensThatGoRoundIsRefused`](../../calculus/prover/src/test/java/tollgate/prover/OpenBugsTest.java)
- Exposed: a contract whose payouts work on a total that only grows, if a caller can pay in and take out the same tokens. With 10¹² tokens that takes 9 million rounds
- Meanwhile: take from the total what is paid out, or add to it under `if (total < 1000000000000000000)`

**Cause.** `deploy` takes the tokens that pass through one place in a contract to come to the supply at most. That holds only if none passes twice. It was found by reading, and not run to the fault.

**Why it is open.** Counting each payment 2³² times refuses every map of balances that is also read for interest or a fee. Telling those apart means showing that each way out lowers the total by as much, across a `delete`, a reset and other parties' entries. The ranges relate no two values.
