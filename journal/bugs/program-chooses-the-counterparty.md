# Any program could choose a payment's counterparty

- Ids: K13
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`ItemsTest.aPaymentNamesThePurseThatItWasDrawnFrom`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java), [`RandomPaymentsTest`](../../ledger/state/src/test/java/tollgate/state/RandomPaymentsTest.java)

**Seen.** `deposit(rehome(pay, other), payee)` showed a payment from `other`, who had no part in the call and no item of it.

**Cause.** The counterparty was a stack's last home, which code can choose.

**Fix.** Under rules 7 it is [whoever had the money when the receipt began](../origins-of-money.md), and that purse always has the matching item. A gift in one receipt that is paid on in a later one is [another matter](money-taken-and-paid-back.md): in between the money was really held for that purse.

**Cost.** Books that relied on a service as the counterparty of money that only passed through it now see the payer.
