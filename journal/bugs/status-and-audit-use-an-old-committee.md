# `status` with one paused validator, and `audit` with none, judge the old committee

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.soItDoesWhileOneIsPausedAndInAnAudit`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** Four validators grew to five. With the old network file and one paused, `status` said "3 of 4 ready". With the joiner dead, `audit` found no one unreachable.

**Cause.** `status` allowed 3 s for following the committee, which waits 5 s for a silent validator. `audit` never followed it.

**Fix.** Both follow it to the end. If no validator shows its handovers, they say so in their result and exit with 1.

**Cost.** A silent validator makes `audit` 5 s slower, and `status` with an old file 2 s.
