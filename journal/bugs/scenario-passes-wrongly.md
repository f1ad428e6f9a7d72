# A scenario passed lines that did not hold

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java)

**Seen.** `aborts` passed for a call that had committed, if the message that it sent faulted. `returns` compared with what that message printed. A variable named `reading_1` was equal to a cell beside it. `returns` with no value passed.

**Cause.** A step's own receipts were mixed with those that it set off, and the names that stand for readings could be a test's own.

**Fix.** A step's outcome is its own receipt's, and `faults` expects a later fault. Readings get names that the expression does not have. A bare `returns` is refused.
