# A busy account's payment with a chosen nonce was never sent

- Ids: `money/busy-account-can-never-pay`
- Status: fixed, before any release had it
- Found by: a model tester, on real validators, with [the fix for a payment that is built again](rebuilt-payment-pays-twice.md)
- Test: [`twins.test.ts`](../../clients/typescript/test/twins.test.ts). The Java library has the same change, and no test of it

**Cause.** The search for a twin reads the payer's history back to the window's start. After thousands of receipts it ran out of time, and each new try began again at the newest.

**Fix.** A try goes on from where the last one stopped, and then reads what has come since. So a busy account may still need several tries of one client. Only [a rule in the ledger](twins-both-run.md) would end the search.
