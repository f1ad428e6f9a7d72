# Strangers make an accepted run fault as `no-room`

- Ids: `ledger/N1-strangers-cause-no-room`, N1
- Status: fixed
- Found by: known from 0.4.0, and shown by a model tester
- Test: [`CreditTest.howeverManyRunsWaitForRoomNoneFaultsAndOthersAreServed`](../../ledger/state/src/test/java/tollgate/state/CreditTest.java), [`RationedHistoriesTest`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java)

**How it showed.** 41 deployments left 25,000 runs waiting for room. An honest call then faulted, and its contract's state was lost.

**Cause.** Waiting runs lay in memory, so their number had a cap, and the newcomer past it faulted.

**Fix (rules 5).** The fault is gone. At a cut's end the waiting runs past 25,000, those with the latest turns, go to tables on disk (`ShelvedRuns`).
Asking for one by serial, by deployment or for its turn brings it back. They count against no limit that delays deployments or timers, and a payer's turns still count them.
The ledger keeps open runs' receipts in the store, and nothing for each in memory. The disk stays bounded, since each has a task that was paid for or lent.

**Cost.** While any run is on disk, each look-up of a run that misses memory reads a page. Tokens that such a run holds no longer count as soon to come back,
so a deployment that needs them is refused and not delayed. Below 25,000 nothing changes, which is why there is no migration.

**What failed.** The totals first lay in a table, which made a restart read a third record; they now follow the counters, and only if they are not zero.
The first version let a read of a purse's holdings bring a run back, outside any cut. That was a drift by an unsigned request, and was caught by reading before a release.
The test that pinned the 41 faults was replaced by one that asserts none.
