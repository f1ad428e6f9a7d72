# Three forms of `return` still kept a sale and refunded its payment

- Ids: `return-still-keeps-goods-unpaid`
- Status: fixed
- Found by: a model tester
- Test: [`UnpaidSalesTest`](../../ledger/state/src/test/java/tollgate/state/UnpaidSalesTest.java), [`MovesTest.aReturnInALaterBranchKeepsNoUnpaidSale`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), [`MovesTest.norDoesOneInAPrivateMethod`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java), [`MovesTest.norOneThatDropsWhatEarlierTurnsGathered`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** Three shops were proved, and each sold a seat for nothing. The `return` stood in the `else` after the branch that pays, in a private method, or in a loop that gathers prices to deposit later. The ledger ran them as written: what is missing is [the compiler's refusal](return-in-a-loop-keeps-goods-unpaid.md).

**Cause.** `Moves` reported a skipped payment only at a use later in the text. It started each method as if nothing had been done. In a loop it knew only the stacks that the first turn leaves unsettled at the `return`.

**Fix.** [One analysis of the flow](../skipped-payments.md) replaces those checks. It also refuses the first shop without its `else`, and a sale whose payment goes to a timer that is not set.

**Cost.** Such a path needs a `refund` or an abort. A split's `else ()` is [another bug](empty-else-waives-a-price.md).
