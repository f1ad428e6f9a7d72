# A statement's running balance went negative within a receipt

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`BooksTest.aBalanceDoesNotGoBelowNothingWithinAReceipt`](../../tools/cli/src/test/java/tollgate/cli/user/BooksTest.java)

A service held all 50 of a purse's asset, paid 20 to another and refunded the rest. The `payment` was listed before the `release` that covered it, so the balance read -20 and then 30. The sums were right.

A receipt's items are net, and have no order in time. A statement now lists those that add first, so the balance within a receipt is never below both its start and its end.
