# A typed call threw after it had run and paid

- Ids: `typed-call-throws-after-it-has-paid`
- Status: fixed
- Found by: a model tester
- Test: [`bindings.test.ts`](../../clients/typescript/test/bindings.test.ts), [`PaymentReportsTest.aCallsReceiptIsShownThoughItsMessagesCannotBeRead`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java)

**Seen.** An upgrade added a member to an enumeration. `submit()` then threw the error that the checks before signing throw, with no receipt, and each retry paid again.

**Cause.** The result was decoded strictly, after the receipt was final. The command had the same kind: it printed only an error if a sent message's receipt did not come, and nothing if it was stopped while it waited for that.

**Fix.** The outcome is `executed`. A part that does not fit stays as it came, and `misfit` says so. A getter that throws later would land in the same `catch`, and a new kind would read as "not executed". Java's library decodes no result.
Once the command has a receipt it prints it, whatever then fails, and also when it is stopped. A message with no receipt has the status `unknown`.
