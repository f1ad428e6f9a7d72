# A receipt showed a payment that never reached its payee

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ItemsTest`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`ReceiptTextTest`](../../tools/cli/src/test/java/tollgate/cli/ReceiptTextTest.java)

**Seen.** A stranger with 1,000 coins paid a purse one of them. That purse's statement, its items in the feed and the certified receipt all showed a payment of 4,996 to it, and another of 4,995 back. Books that enter each incoming payment would have been robbed.

**Cause.** A change of home counts as a payment, and any program can make any purse a home and take the stack away again.

**Fix.** A purse that a receipt does not debit is shown no more payments than its balance gained, in both clients. The command prints a payment from its payee's item, and calls the rest `rehomed`. No stored byte changed.

**Left.** A program can still choose a payment's counterparty, by passing the money through that home. And in a receipt that debits a purse or refunds its own money, a payment in may be matched by one out. Only the sum of a purse's items is what it gained.
