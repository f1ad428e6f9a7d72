# `statement` crashed for a purse with over 100 assets

- Ids: `statement-crashes-past-100-assets`
- Status: fixed
- Found by: a model tester
- Test: [`PaymentReportsTest.aStatementHasMoreThanAPageOfAssets`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java)

**Seen.** Strangers gave a shop one unit each of 101 assets, and it had no statement any more.

**Cause.** It asked `Client.assets` for a second page, which that refuses since pages can be held. No test had two pages.

**Fix.** It reads each page at its own height, which suits it, since each balance is reconciled at its own. It was the only such caller.
