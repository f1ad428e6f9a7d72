# A stranger's code that a call wakes can make that call wait for room

- Ids: E
- Status: open
- Found by: a model that read the code
- Test: [`HeldUpTest.aStrangersCodeThatACallWakesDoesNotStopIt`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java)
- Exposed: callers of contracts that send on names which others chose, once an eighth of the capacity is unpaid
- Meanwhile: announce with `emit`

A contract that sends on a name where a stranger listens runs that stranger's code inside its caller's run. The deposit is the run's, and one task that lacks room stops the whole run.
The call is `running` until the stranger's code has been lent all that it asks for. It no longer faults.

Not tried: moving such a task to a run of its author's, as a timer has. That must not be done for the contract that was called, or a receipt would say `executed` before the call took effect.
