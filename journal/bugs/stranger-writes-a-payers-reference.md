# A stranger's text showed as the payer's, on money that a service paid

- Ids: `stranger-writes-a-payers-reference`
- Status: fixed
- Found by: a model tester
- Test: [`PaymentReportsTest.whatAServiceCollectsHasNoPayersReference`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java), [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts)

**Seen.** A stranger's block had a service pay on 50,000 from its address, and emitted a reference. Statements and both libraries gave that text as the payer's.

**Cause.** Any debit counted as a signed draw. `collect()` and an estate's payout also debit, in their caller's receipt.

**Fix.** A receipt does not mark its debits, so `payer` is now given only where it shows a signature: the purse is the first signer's own, or paid the fuel, or the program is the standard payment, which cannot collect. All else is the deployment's word.
Marking debits would need new rules, and leave stored receipts wrong. Reading the intent would make a reference depend on what validators still keep. To ask that the receipt imports nothing would miss estates.

**Cost.** A block of one's own that pays from a joint or second purse, while another purse pays the fuel, no longer gives a `payer`.
