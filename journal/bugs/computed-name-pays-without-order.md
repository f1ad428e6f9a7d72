# A payment stood while its order on a computed name bounced

- Ids: `computed-name-pays-without-order`
- Status: fixed
- Found by: a model tester
- Test: [`OffersTest.aPaymentDoesNotOutliveItsOrder`](../../calculus/prover/src/test/java/tollgate/prover/OffersTest.java)

**Seen.** A program paid 900 and sent on `@("orders/" ++ branch)`. The order bounced on a toll. With `try` round the send alone, the receipt even said `executed`.

**Cause.** [The check of offers](../strangers-prices.md) knew only names that came from strangers, and took any `try` as enough.

**Fix.** A computed open name counts as a stranger's, since no ledger can price it beforehand. In a program that draws on a purse, the nearest `try` must hold the payment too. Several may each have their own.

**Limits.** A program that draws on no purse may still have `try` round the send alone: that is how a contract keeps a bad recipient from stopping a payout. Nor does the check tell which of several tried payments belongs to which order.
