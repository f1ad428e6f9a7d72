# A statement put each of a service's references on every payment to that payee

- Ids: `statement-books-an-invoice-on-other-payments`
- Status: fixed
- Found by: a model tester
- Test: [`PaymentReportsTest.eachInvoiceOfABatchIsBookedOnce`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java), [`BookingTest`](../../ledger/protocol/src/test/java/tollgate/protocol/BookingTest.java)

**Seen.** One receipt settled invoices of 700 and 300. The payee's statement had both on both rows, and each payer's had the other's invoice.

**Cause.** A reference's event names no payer, and each row asked afresh whether the reference might concern it.

**Fix.** `Booking` shares a receipt's references out once, the largest first, for as long as each fits just one payment. The rest get a row of their own for the payee, and are on no payer's. To place them by their order would be a guess, since a receipt's payments are netted and sorted by address.

**Cost.** A statement can have rows of the kind `reference`, with an amount of 0.
