# A stranger's reference passed for its sponsor's

- Ids: none
- Status: fixed
- Found by: a model tester, before any release had references
- Test: [`TrailTest.aSponsorsFuelBacksNoReference`](../../tools/cli/src/test/java/tollgate/cli/user/TrailTest.java)

**Seen.** A sponsored block set off a service's payout of 9 tokens that it held for the sponsor, and emitted a reference. The receipt gave that text as the payer's.

**Cause.** A payment counted as drawn if its payer's debit covered it, and a sponsor's debit is the fuel and deposit.

**Fix.** Both clients take the bound and the surcharge off the debit of a purse that paid fuel.
