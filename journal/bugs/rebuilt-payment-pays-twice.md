# A payment that was built again paid twice, after its key was renewed

- Ids: `rebuilt-payment-pays-twice`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

A bot that saves nothing fixed its nonce and window, as the manual advises. Its key was renewed while it was down, and the shop got 1,200 for an invoice of 600.

**Cause.** The id covers the approvers with their serials, the seats and the role, which the libraries take from the account's present record. The ledger remembers only ids.

**Fix.** An intent's bare id leaves those out. Before either library sends an account's deployment whose nonce was chosen, it looks in the payer's history for an accepted one with the same bare id, a twin, and ends with that receipt.
Submissions share one search, and each receipt is read once. It costs such a payment one read of history before it is sent, and others nothing.

| Other option | Why not |
|---|---|
| Refuse a chosen nonce for every account | It breaks each bot that follows the manual |
| Refuse it if the record is newer than the window's start | A record has no time, a new bot could not pay, and two other owners of three would still pay twice |
| Only the ledger remembers bare ids | It forgets when the window closes. The second would then be called `expired`, which says that it is safe to pay again |

What a client cannot see [the ledger refuses](twins-both-run.md), from rules 9.
