# Strangers can make a run that outgrows its deposit wait, with its contract's state, for minutes or longer

- Ids: `ledger/N2-strangers-hold-a-contract`, N2
- Status: open
- Found by: known from 0.4.0, and shown by a model tester
- Test: [`HeldUpTest.aCallThatCopiesGrownStateHoldsNoOtherCallerUp`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.aPayerWhoPutsUpSpareRoomNeverWaitsAndGetsTheRestBack`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java)
- Exposed: contracts that take their state in one body and copy it in another, once an eighth of the capacity is unpaid
- Meanwhile: declare `spareBytes`, and put state back in the body that takes it

**How it showed.** A call that copies 20 KB of state in a private contract was `running` for 70 s, and the state was out of its channel meanwhile.

**Cause.** The deposit counts a copy as the largest argument, and this state had grown past that. Room is then lent slowly, in equal turns for each payer.

**Narrowed (rules 5).** The run no longer [faults](strangers-cause-no-room.md), and those who wait for its state are no longer [dropped](collector-drops-waiting-calls.md).
A payer can buy a run that never waits: a parameter `spareBytes` adds that much to the deposit, and what is not used comes back.
`roomBytes` was not used for it. 0.4.0 says that it is ignored, so signed deployments may carry any value there.

**What is left.** Nothing that was signed bounds what a run stores, and the disk is finite, so some run must wait. But others need not wait with it.
Putting the contract's state back needs a transaction over several activations, and has not been tried.
