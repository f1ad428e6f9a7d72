# One receipt whose intent was not found stopped an account's payments

- Ids: none
- Status: fixed
- Found by: a model tester, by reading the unreleased 0.9.0
- Test: [`twins.test.ts`](../../clients/typescript/test/twins.test.ts). Java's has the same change, and no test of its own

**Seen.** By reading: a customer pays a firm, and no validator gives that payment's intent. Every payment of the firm's that has a nonce then ends as `pruned`, until the search is begun afresh.

**Cause.** [The search for twins](rebuilt-payment-pays-twice.md) took any unread receipt of the same program for a possible twin, and never asked for it again.

**Fix.** A twin draws its fuel from the same purse, so a receipt that has ended with no debit of that purse is passed over. That also saves asking for the intents of incoming payments. The others are asked for again at each search.
