# Timers that each set two more hold `on end` off

- Ids: none
- Status: open
- Found by: a model tester
- Test: [`ServiceEndTest.timersThatEachSetTwoMoreDoNotHoldOffTheEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) is expected to fail
- Exposed: under rules 7, those whose money is held by a service with such code
- Meanwhile: wait until its fuel is gone. Nothing is lost

**Seen.** `on end` ran 40 s after the time in `ends by`. Stacks go home only after it.

**Cause.** [A late timer catches up](pause-across-the-latest-end-drops-periods.md) on the turns that were due by the end. Timers that double have as many of those as their stack pays for. Calls stop on time, and every turn is paid for.

**Not tried.** A limit on late turns, or on the timers that each may set, would drop payments that were due after a long pause. That bug was worse.
