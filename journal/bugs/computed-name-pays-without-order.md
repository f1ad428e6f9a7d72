# A payment stood while its order on a computed name bounced

- Ids: `computed-name-pays-without-order`
- Status: fixed
- Found by: a model tester
- Test: [`OffersTest.aPaymentDoesNotOutliveItsOrder`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java). [`SquattersTest.noShopIsPaidWhoseOrderBounced`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java)

**Seen.** A program paid 900 and sent on `@("orders/" ++ branch)`. The order bounced on a toll. With `try` round the send alone, the receipt even said `executed`.

**Cause.** [The check of offers](../strangers-prices.md) knew only names that came from strangers, and took any `try` as enough.

**Fix.** A computed open name counts as a stranger's, since no ledger can price it beforehand. The nearest `try` must hold the payment too: any payment if the program draws on a purse, and otherwise those of the same call, private contracts included.

**Tried.** Refusing every `try` round a send alone left no way to write an escrow that pays its carrier whatever a stranger's desk does with its fee (`ThirdPartiesTest`). So a send of tokens may still stand alone beside a payout of what the contract kept.

**Reopened.** Where each of two orders had a payment under its own `try`, the check took the author's word for which belonged to which. So a program that put each payment beside the other's order proved. With a stranger's toll on one name, a shop was paid 900 and got no order.

**Second fix.** One call may have only one such `try`. Several remain where no mix-up is possible: in different branches of one choice, in different calls, or with each payment inside its order's message.

**Cost.** A sound program with two pairs is refused too. It can put both under one `try`, or be two deployments.
