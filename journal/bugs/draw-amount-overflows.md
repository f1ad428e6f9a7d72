# `a * b / c` overflows at 64 bits in a draw's amount

- Ids: `contracts/draw-amount-overflows`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: [`ServiceCallsTest.aDrawsAmountIsExactLikeOtherArithmetic`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java)
- Exposed: a deployment whose draw, end or notice is such a product. It cannot be sent, and nothing is lost
- Meanwhile: draw the most that is needed, and `split` the amount off

**Seen.** Half of 1,000, at a rate with 18 decimals, was refused.

**Cause.** The amount is a formula of the header, which the kernel works out in a `long`.

**Not tried yet.** Wider formulas change which deployments are valid, and the kernel that works them out does not know which rules are in force.
