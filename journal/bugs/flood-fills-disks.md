# A paid flood fills every validator's disk with receipts

- Ids: N45
- Status: fixed
- Found by: a model developer, by reading
- Test: [`ShelfTest.historyPastItsBudgetLeavesRoomOnTheDisk`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**How it showed.** By reasoning: the last hour was kept whatever its size, which can be 18 GB, and a full disk halts a validator. All would halt together.

**Fix.** History that is past its budget is pruned, however young, while the disk has under 1 GiB free. What fits the budget is never pruned for room, and an archive has no budget.
[What was pruned is not fetched again](small-budget-never-ready.md).

**Cost.** Under such a flood, a small disk keeps less than the hour. It then answers `pruned`, and never that a deployment did not run. No validator can keep more than its disk holds, and closing its own door would not stop the others' lanes.
