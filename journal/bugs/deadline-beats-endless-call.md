# A deadline can beat a call that is slow in another contract, and a flood of timers fires late

- Ids: N40, K41
- Status: open
- Found by: known from 0.4.0, and a model developer
- Test: [`DeadlineTest.aCallThatWasAcceptedInTimeComesFirstHoweverLongItTakes`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) is expected to fail. [`DeadlineTest.butOnlyForAWhileAfterItWasAccepted`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java), [`DeadlineTest.andItHoldsUpNoLaterCaller`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java), [`DeadlineTest.aJamDoesNotPostponeADeadline`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) pass
- Exposed: calls that do over 128,000 ticks of work in a contract that the merge could not know to lead to a deadline. Under rules 8 it refuses a call that is so slow in its own code, on its way to [an import](deadline-beats-a-timely-call.md) or [another name](deadline-beats-a-call-on-an-open-name.md). The test drives the machine alone, so it does not meet that refusal
- Meanwhile: call a contract with a deadline directly

[A long run holds the deadlines of what it imports](deadline-beats-long-call.md). Until it calls, it looks just like a stranger's run that never will. So whatever waits for it, anyone can make wait.

| The deadline wins if | Otherwise anyone could |
|---|---|
| The run needs over 10 s | Put a refund off for as long as a loop's tokens last |
| A later call reaches the contract first | Stall every caller of a contract that has timers: a later call must come after the deadline, and so after the whole long run |
| The run does not import the contract, and is slow in another that calls it | Make every timer of the ledger late with one loop, since open names and the registry can lead a run anywhere |

Forty payers' 40,000 timers for one time fired up to 4 s late. A cut's work is bounded and the number of timers for one time is not, so some must be. Each author and signer has its share, and the order of calls and deadlines holds.

**Reopened.** A model reviewer found that the argument against any fix falls short: it weighs a trade, and does not consider calls that are declared.

**What failed.** We built that: a run whose proved bound is at most a million steps held the deadlines of its imports until it ended. The test here then passed, with the rest of `DeadlineTest`. But such a run gets only its share of the long runs' time. One of them, beside 99 strangers' endless loops, held a deadline for the whole 60 s that we watched, where 10 s is the limit now. So anyone could put a refund off again, and it was left out. Giving such runs priority would only make the strangers' loops declare the same.

**Why refusing does not close it.** A run may be endless, so a deadline cannot wait for every run, and a call that may be late must be refused before it starts. A slow contract that is known to lead to a deadline is now refused at its own start. But a slow contract can be given its way later: a subscriber hands it a name, or comes to listen on its open name, or it was deployed under earlier rules.
Refusing its calls from then on would let any subscriber lock the money that those calls pay out. Refusing at their start all slow contracts that send on a name they were given would refuse every one that answers its caller. Either is a greater loss.
A caller's own long loop escapes the refusal only by a listener that comes after it was accepted, a name that an open name's listener tells it, a bare counter as a name, or a computed name of a form that it listens on itself. Refusing those too would refuse ordinary programs that meet no deadline.

**A short call no longer loses while it is queued,** by any way: see [rules 9](../waiting-keeps-its-place.md). They also keep a slow call's place for 16 slices, where rules 8 refused it.
