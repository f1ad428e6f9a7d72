# An upgrade makes a waiting timer abort

- Ids: `ledger/upgrade-aborts-a-waiting-timer`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: [`ServiceUpgradeTest.soDoesOneThatOnlyAVersionInBetweenSetTimersFor`](../../ledger/state/src/test/java/tollgate/state/ServiceUpgradeTest.java)
- Exposed: a timer that was set by upgraded code, and waits through two more upgrades
- Meanwhile: keep a line that sets that timer in each version, until the last has fired

**Seen.** New code used `caller()` in a method for which the old had set a timer. It faulted, and 500 went back to the payer.

**Cause.** A method was held to the rules of timers only if the same source set one.

**Fix.** The compiler, and the ledger under rules 7, also hold it to them if the first program or the one in force sets a timer for it. The ledger sees `caller()` and explicit aborts, and only the compiler sees ranges and freezes. What remains is a timer of version 2 that still waits at version 4, if version 3 sets none: the ledger no longer has version 2. Reading all stored timers is unbounded, and a list of timed methods changes the record of an upgrade.

**Cost.** New work that can abort goes in a new method.
