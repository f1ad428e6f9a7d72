# Money that a contract gives to another, and later pays back, is a payment

- Ids: `own-money-is-still-a-payment`, K11
- Status: no fix
- Found by: a model tester
- Test: [`ItemsTest.norInALaterReceipt`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)

**Seen.** A contract rehomed its caller's 5,000 to a customer, and a timer paid them back. The caller had a `rehome` of -5,000 in one receipt, and a `payment` of 5,000 in the next.

**Cause.** A stack belongs to its home, and [origins](../origins-of-money.md) last for one receipt. So the later payment also names the customer, whom the contract chose.

**Fix.** None can protect whoever hands money to such a contract. If stacks remembered their first homes, it could deposit the 5,000 with the customer and pay back 5,000 of the customer's own. Those are two true payments, with the same effect, and it can make both in one receipt. No rule can tell that from [an honest swap](true-payment-is-netted-away.md). Since rules 7 the loss [always has its item](held-money-leaves-no-item.md).

**Cost.** An exchange should give no contract money from a purse by which it credits deposits.

**Weighed in 0.9.0.** The review could refuse a contract that gives its caller's money another home, but every shop does. And to credit only payments that their payer signed would drop every true payout of a service, such as an escrow's. Nor would a receipt that says more help: it already names the customer as the payer, which is true, and the earlier one shows the 5,000 going to that customer.
