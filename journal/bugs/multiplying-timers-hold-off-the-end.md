# Timers that each set two more hold `on end` off

- Ids: none
- Status: open
- Found by: a model tester
- Test: [`ServiceEndTest.timersThatEachSetTwoMoreDoNotHoldOffTheEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java) is expected to fail
- Exposed: under rules 7, those whose money is held by a service with such code
- Meanwhile: wait until its fuel is gone. Nothing is lost

**Seen.** `on end` ran 40 s after the time in `ends by`. Stacks go home only after it.

**Cause.** [A late timer catches up](pause-across-the-latest-end-drops-periods.md) on the turns that were due by the end. Timers that double have as many of those as their stack pays for. Calls stop on time, and every turn is paid for.

**Why no rule of the ledger can fix it.** Each of these turns was due before the end, and is paid for. [Waiting changes no outcome](../waiting-keeps-its-place.md), so all must run before `on end`, and a cut runs only so many. A limit on late turns, or on the timers that each may set, would drop payments that were due after a long pause. That bug was worse. Only the service's own code can do this to it.

**To try.** Have the compiler refuse a method that sets two timers which both lead back to it. That would not reach stored code.
