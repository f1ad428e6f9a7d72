# Strangers can make a run that outgrows its deposit wait, with its contract's state, for minutes or longer

- Ids: `ledger/N2-strangers-hold-a-contract`, `break-machine/second-row-skips-rehearsal`, N2, K22
- Status: open
- Found by: known from 0.4.0, and shown by a model tester
- Test: [`HeldUpTest.norDoesOneThatAsksAnotherProgramWhileItHasTheState`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) is expected to fail. [`HeldUpTest.aCallThatCopiesGrownStateHoldsNoOtherCallerUp`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.norDoesOneWhoseOwnCodeUsesUpItsRoomMeanwhile`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) and [`HeldUpTest.aPayerWhoPutsUpSpareRoomNeverWaitsAndGetsTheRestBack`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java) pass
- Exposed: contracts that take their state, wait for another program or loop for long, and then copy it; or whose own timers copy it. Only once an eighth of the capacity is unpaid
- Meanwhile: declare `spareBytes`, and put state back before asking another program

**How it showed.** A call that copies 20 KB of state in a private contract was `running` for 70 s, and the state was out of its channel meanwhile.

**Cause.** The deposit counts a copy as the largest argument, and this state had grown past that. Room is then lent slowly, in equal turns for each payer.

**Narrowed (rules 5).** The run no longer [faults](strangers-cause-no-room.md), and those who wait for its state are no longer [dropped](collector-drops-waiting-calls.md).
A payer can buy a run that never waits: a parameter `spareBytes` adds that much to the deposit, and what is not used comes back.
`roomBytes` was not used for it. 0.4.0 says that it is ignored, so signed deployments may carry any value there.

While room is rationed, [every call](wait-for-room-splits-a-call.md) is rehearsed: the activations that would follow in that program are evaluated, and nothing is published.
If they lack room, the call waits before it takes the state. If not, they are its run's next tasks, so the caller's own code cannot use the room up in between.
The first version stopped once the state seemed to be back, and a model tester took two rows and put one back.

**Cost.** While room is rationed, a call evaluates those bodies twice, for up to 32,768 ticks, and that counts as its work.

**What is left.** Nothing that was signed bounds what a run stores, and the disk is finite, so some run must wait. Others wait with it if the state is out by then.
A rehearsal cannot foresee another program's answer, which may come days later from another deployment. Nor can such a call be undone, since others have seen its question.
Nor can it be kept out: until the answer comes it looks just like a call that stays within its deposit, which is promised not to wait. If none of many such calls may then hold the state, all their copies must be stored at once, for nothing. So for an answer that comes later, no fix keeps the other promises.
A stranger's listener can also use a long call's deposit up just before rationing begins.
A longer rehearsal only moves the limit for loops. A program's own runs are not put off, since that would change the order of their output.

**What failed.** We let the body that gets the other program's answer go on without room. The test still failed, since the copy comes a body later. Then we let all of a call go on once it had begun. The test passed, but 100 calls stored 2 MB with no deposit in 5 s, in a ledger of 4 MiB that should have lent under 80 KB, and three tests of `CreditTest` failed. That trades a stall for a full disk, so both were left out.

**Why it stays.** The other designs below were worked out on paper only. For a loop, or an answer that comes at once, a fix may exist. It would reorder the tasks of every run, and [the last change of that kind](first-fix-of-missing-entries.md) caused worse bugs than this stall, which loses nothing.

| Rejected | Why |
|---|---|
| Undoing the call | Its steps are burnt, and the proof does not cover taking them twice |
| Letting the body that puts state back go through | The copy is then stored for nothing, by any number of calls |
| One such overdraft for each program | A second call holds the contract as before, and programs are cheap |
| Rehearsing through other programs | It foresees only an answer that comes at once, and the caller's own code could use the room up before that. Keeping it needs a new order of a run's tasks |
| An overdraft for which the state's own deposit is held | It covers one call. The next must be kept out before it is known to copy, or hold the contract as before |
| Asking room for a copy of every call that takes state | Calls that stay within their deposits would wait |
