# A statement left out contracts and mints, and lumped fuel with money

- Ids: none
- Status: fixed
- Found by: a model tester, [building an exchange](../an-exchange-from-the-manual.md)
- Test: [`BooksTest`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java), [`ItemsTest`](../../ledger/state/src/test/java/tollgate/state/ItemsTest.java)

The sums were right, but four things misled.

| Seen | Cause | Fix |
|---|---|---|
| `contract` was empty in every `follow-up` row | A follow-up has none of its deployment's names | The statement looks up the receipt that it follows, and says so if that is pruned. Names in the follow-up itself would have served only rules 6, and changed what every follower of a name hears |
| An issuer had no row for a mint to another purse | Its balance did not move, so the receipt did not name it | An issuer that mints is credited, if only with 0 |
| An order of 200 was a `hold` of 202 | No leg told of a timer's fuel, nor of a deposit taken from a stack | Both have legs, and the fuel is a `prepaid` item |
| Only `--against` checked anything | There was one known balance | The genesis is a second: it has no assets, and no tokens for most purses. A later start still needs a saved balance, and the command says so |
