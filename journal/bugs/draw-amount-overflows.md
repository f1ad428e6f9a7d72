# `a * b / c` overflows at 64 bits in a draw's amount

- Ids: `contracts/draw-amount-overflows`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ServiceCallsTest.aDrawsAmountIsExactLikeOtherArithmetic`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java)

**Seen.** Half of 1,000, at a rate with 18 decimals, was refused.

**Cause.** The amount is a formula of the header, which the kernel works out in a `long`.

**Fix.** A service's or a block's formula that overflows is worked out again exactly, and only its result must fit. The instance says so, and rules before 7 drop such a deployment as they did.

**Cost.** Until a network has switched to rules 7, a door admits one, and it then expires.
