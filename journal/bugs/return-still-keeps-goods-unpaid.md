# Three forms of `return` still keep a sale and refund its payment

- Ids: `return-still-keeps-goods-unpaid`
- Status: open
- Found by: a model tester
- Test: [`MovesTest.aReturnInALaterBranchKeepsNoUnpaidSale`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), [`MovesTest.norDoesOneInAPrivateMethod`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), [`MovesTest.norOneThatDropsWhatEarlierTurnsGathered`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)
- Exposed: a service that changes its state, and then returns for want of payment
- Meanwhile: turn a payment down with `abort` or `require`, and not with `return`

**Seen.** Three shops were proved, and each sold a seat for nothing. The `return` stood in the `else` after the branch that pays, in a private method, or in a loop that gathers prices to deposit later. The ledger ran them as written: what is missing is [the compiler's refusal](return-in-a-loop-keeps-goods-unpaid.md).

**Cause.** `Moves` reports a skipped payment only at a use later in the text. It starts each method as if nothing had been done. In a loop it knows only the stacks that the first turn leaves unsettled at the `return`.

**Fix.** None yet. One pass in the order of the text cannot do it. It needs an analysis of the flow: loops to a fixed point, and for each method the stacks that it may return without spending. Any exit that keeps a change, and sends home a stack that another path pays, is then refused.
