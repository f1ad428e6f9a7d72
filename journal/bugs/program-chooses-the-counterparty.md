# Any program can choose a payment's counterparty

- Ids: K13
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`ItemsTest.aPaymentNamesThePurseThatItWasDrawnFrom`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java) is expected to fail

**Seen.** Any program can choose the counterparty that a payment shows. [Wide payouts](wide-payout-is-no-payment.md) are fixed.

**Cause.** The counterparty comes from a stack's home, which code can choose. See [docs/cli.md](../../docs/cli.md), [journal/bugs/payment-that-never-arrived.md](payment-that-never-arrived.md).
