# A stranger's loop with its own row in hand kept another's deadline open

- Ids: `break-machine4/other-row-holds-deadline`
- Status: fixed
- Found by: a model tester
- Test: [`PassedCallsTest.norIfItHasAnotherRowOfThatNameInHand`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

**How it showed.** A haul's `else` wrote to the table that it waited on. While a stranger looped with a row of that table in hand, there was no refund, and a report that came 20 s late was paid. No release had this.

**Cause.** [The check of an `else`](long-searches-pay-twice.md) counted any call that owed a message on that name, whatever its key and whatever the deadline.

**Fix (rules 5).** Such a call counts only for `until now()`.

**Cost.** A look-up with a later deadline, such as `now() + 50`, misses an entry that a passed call has kept past its first body, as in 0.4.0. That is [an open bug](short-timeout-pays-twice.md).
