# A look-up by id leaves out pruned follow-ups without `moreFollowUps`

- Ids: `record/pruned-follow-ups-not-marked`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ShelfTest`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**Steps.** A service pays rent by four timers. One validator has `historyMiB: 1`. After two payments and 8,000 transfers, all clocks go on by 70 and then 75 minutes, with libfaketime. Ask that validator for `GET /v1/deployments/{id}`.

**Expected.** `moreFollowUps: true`, or an error that says pruned.

**Seen.** 200, with the status `follow-up`, two of the four payments, and no mark. So a reader who trusts the flag counts half of the rent. openapi.json also says that this route gives only a final or a running receipt.

**Cause** in 0.6.0. Inferred from the code. network/validator/src/main/java/tollgate/validator/Inquiries.java:117 marks a trail as `ALL` unless it is full or lies under a gap. It does not ask whether the final receipt was found, which alone shows that nothing earlier was pruned.

**Fix.** Follow-ups count as all of them only beside the receipt that they follow.

**Cost.** None.
