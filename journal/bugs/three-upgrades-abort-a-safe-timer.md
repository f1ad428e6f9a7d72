# Three upgrades aborted a timer that was set without `try`

- Ids: `three-upgrades-abort-a-safe-timer`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceUpgradeTest.aTryInTheFirstCodeDoesNotCoverTimersThatLaterCodeSet`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** Version 1 tried a timer with a `require`. Version 2 dropped both, and took 500. Version 3 set no timer, and version 4 brought the `require` back. Version 2's timer aborted, and its payee got nothing.

**Cause.** [The earlier fix](upgrade-aborts-a-waiting-timer.md) let a timer's line go if the first program had one too, though that may promise less.

**Fix.** That exception is gone. Code that replaces any program but the first must set a timer for each method that this did. Comparing the two promises was not built: the ledger does not see an abort by a number's range.

**Cost.** Only a service's first upgrade can drop such a line. Later it stays, if only in a private method.
