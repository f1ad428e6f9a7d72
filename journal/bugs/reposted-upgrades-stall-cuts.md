# A timer that reposts a small upgrade made every cut take seconds

- Ids: `reposted-upgrades-stall-cuts`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceWorkTest.postingASmallUpgradeDoesNotWalkTheLargeCodeEachTime`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java)

**Seen.** One timer posted 1 KB of code to a service of 62 KB, again and again. Transfers waited 10 s.

**Cause.** [The check for waiting timers](upgrade-aborts-a-waiting-timer.md) walked the first program and the running one at each posting, and no tick counted that. It was never released.

**Fix.** A cut walks each program once, as it counts its load once. Counting each walk would not have stopped a loop within one call.

**Cost.** None.
