# Service calls that draw nothing passed the capacity

- Ids: `calls-pass-capacity`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceCallsTest.callsThatDrawNothingCannotPassTheCapacity`](../../ledger/state/src/test/java/tollgate/state/ServiceCallsTest.java)

**How it showed.** A ledger held 117% of its capacity. The test reached 274% in two cuts.

**Cause.** A call that draws nothing is always accepted, so that what is open can finish. A service's method can add hundreds of rows without drawing.
The calls of one cut were also each compared with the use before it.

**Fix.** What a call keeps is known exactly at its commit. It aborts as `no-room` if it keeps more than it frees, and that does not fit beside the cut's earlier calls.
Refusing it for nothing would have let anyone run code for free on a full ledger.

**Left.** Timers always fire, so one that a stack pays for can still add rows. On a full ledger a call that frees nothing cannot pay an address that has no purse.
