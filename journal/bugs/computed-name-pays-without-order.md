# A payment stood while its order on a computed name bounced

- Ids: `computed-name-pays-without-order`
- Status: open
- Found by: a model tester
- Test: [`OffersTest.aPaymentDoesNotOutliveItsOrder`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java). [`SquattersTest.noShopIsPaidWhoseOrderBounced`](../../ledger/state/src/test/java/tollgate/state/SquattersTest.java) is expected to fail

**Seen.** A program paid 900 and sent on `@("orders/" ++ branch)`. The order bounced on a toll. With `try` round the send alone, the receipt even said `executed`.

**Cause.** [The check of offers](../strangers-prices.md) knew only names that came from strangers, and took any `try` as enough.

**Fix.** A computed open name counts as a stranger's, since no ledger can price it beforehand. The nearest `try` must hold the payment too: any payment if the program draws on a purse, and otherwise those of the same call, private contracts included. Several may each pair an order with a payment, but a `try` that holds a payment and no order pairs nothing.

**Tried.** Refusing every `try` round a send alone left no way to write an escrow that pays its carrier whatever a stranger's desk does with its fee (`ThirdPartiesTest`). So a send of tokens may still stand alone beside a payout of what the contract kept.

**Limits.** Where each of two orders has a payment under its own `try`, the check takes the author's word for which belongs to which.

So a program that puts each payment beside the other's order proves. With a stranger's toll on one name, a shop was paid 900 and got no order.

**To try.** Allow one `try` with a stranger's order for each call that pays.
