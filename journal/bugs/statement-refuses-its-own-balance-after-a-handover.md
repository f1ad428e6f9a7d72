# After a handover, `statement --against` refused a true balance

- Ids: `statement-refuses-its-own-balance-after-a-handover`
- Status: fixed
- Found by: a model tester
- Test: [`PaymentReportsTest.aBalanceFromAfterAHandoverSuitsAnOlderNetworkFile`](../../tools/cli/src/test/java/tollgate/cli/user/PaymentReportsTest.java)

**Seen.** With a network file from before a handover, `balance --json` worked, and `statement` called its output no certified balance.

**Cause.** Saved balances were checked against the committee on disk.

**Fix.** They are checked against the one that the client has followed. `verify`, which asks no one, names `committee follow` in its error.
