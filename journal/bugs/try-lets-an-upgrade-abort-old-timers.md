# An upgrade that says `try` aborted timers that were set without it

- Ids: `try-lets-an-upgrade-abort-old-timers`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceUpgradeTest.aTryInNewCodeDoesNotCoverTimersThatOldCodeSet`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** Version 2 lowered a new counter in a timer's method. A timer of version 1 aborted there, and its payee got nothing.

**Cause.** The compiler asked whether the new code tries the method.

**Fix.** It asks whether the earlier source tried it, and whether it could abort there.

**Cost.** Such work goes in a new method.
