# A queued deployment that outlived its long window halted every validator

- Ids: `halts/queued-call-outlives-its-window-and-halts-all`
- Status: fixed
- Found by: a model tester, on real validators of 0.8.0
- Test: [`QueueAtItsLimitsTest.aQueuedRunOutlivesItsLongWindow`](../../ledger/state/src/test/java/tollgate/state/QueueAtItsLimitsTest.java) and `aQueuedPaymentRunsInTheCutThatRefundsItsId`, and [`ExtremeHistoriesTest`](../../ledger/state/src/test/java/tollgate/state/ExtremeHistoriesTest.java)

**Seen.** After an outage of eleven minutes, or one run that long, all validators halted with `negative: -1`, or with a broken supply, and again at each start.

**Cause.** A long window's id takes a deposit, which is debited when the deployment is queued, before its run has an account. The refund was still settled in that account, which then went negative.
A payment runs apart from the cut's books, and its report was closed before the refund came, so the refund was credited to no one.

**Fix.** A credit reopens a closed report. An account that would be stored or reported with a negative part gives the refund back.

**Why not keep the refund out of the account,** as the tester proposed? A run that still holds fuel takes the refund with no fault, and throws only in a later cut, or never if it keeps a deposit. Those cuts have run, and a halted network has such accounts on its disks.
So the mending comes at the last moment, in just the cuts that threw. Under rules 8, a run that keeps something can therefore still report one deposit too little as `held`, and too much as `returned`. Its balances are right.

**A halted network goes on.** Both branches were run once on four validators of 0.8.0, which were then started with the mended build from their own folders. The queued job, and all 100 queued payments, were `executed`, and the state hashes agreed.
