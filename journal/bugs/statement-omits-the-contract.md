# A statement does not name the contract behind a later refund

- Ids: none
- Status: open
- Found by: a model tester, [building an exchange](../an-exchange-from-the-manual.md)
- Test: none

The column `contract` is empty in every `follow-up` row. So what a timer, a deadline or an end pays does not name the contract that its `hold` named. The amounts were right.
