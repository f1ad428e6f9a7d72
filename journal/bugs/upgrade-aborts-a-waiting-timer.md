# An upgrade makes a waiting timer abort

- Ids: `ledger/upgrade-aborts-a-waiting-timer`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ServiceUpgradeTest.soDoesOneThatOnlyAVersionInBetweenSetTimersFor`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)

**Seen.** New code used `caller()` in a method for which the old had set a timer. It faulted, and 500 went back to the payer.

**Cause.** A method was held to the rules of timers only if the same source set one.

**Fix.** The compiler, and the ledger under rules 7, also hold it to them if the first program or the one in force sets a timer for it. The ledger sees `caller()` and explicit aborts, and only the compiler sees ranges and freezes.
The ledger keeps no version in between. So new code must still set a timer for each method that the code in force sets one for, unless that is the first program. A wider exception [failed](three-upgrades-abort-a-safe-timer.md). Reading all stored timers is unbounded, and a list in the ledger's record would not have reached the compiler.

**Cost.** New work that can abort goes in a new method. A line that sets such a timer stays, if only in a private method.
