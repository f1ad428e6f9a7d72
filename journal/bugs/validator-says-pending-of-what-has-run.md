# A validator ends a wait with `pending`, seconds after the deployment's receipt

- Ids: none
- Status: fixed
- Found by: a model tester, in a record of clients' requests
- Test: [`PendingTest`](../../network/api/src/test/java/tollgate/api/PendingTest.java), [`LateCopiesTest`](../../tools/sim/src/test/java/tollgate/sim/stories/LateCopiesTest.java)

**Seen.** Half a minute after a restart, a validator twice ended a wait of 4 s with 202 `pending`. The deployments had run 3 and 8 s before they were sent there, and it had shown later heights. Each request took about a second longer than its wait.

**Cause.** The record does not tell which. Reading gave four, and a test shows each:

1. The deployment runs while the door checks its copy, which then enters the mempool. History was not searched for what is there, so the receipt came only once a cut dropped the duplicate. The extra second fits this. [Followers had it too](follower-says-pending-of-what-has-run.md).
2. The search of history waits behind other work on the disk, and the wait ends first.
3. The validator falls behind during the wait. A pause of the process shows it.
4. It drops its ledger for a snapshot, which passes over the receipt's cut. Only those who waited for something in the mempool were told.

**Fix.** An id that has lately had a receipt is looked up even if it is in the mempool. A wait that ends during its search gets `busy`, and one that ends while the node is not current gets `not-ready`, as a look-up by id does. Every waiter hears of a dropped ledger. Followers and archives run the same code.

**Cost.** In a stall, a wait ends with 503 instead of 202. With no `waitMs`, 202 still means only that the deployment was admitted.
