# A deadline can beat a call that is slow in another contract, and a flood of timers fires late

- Ids: N40, K41
- Status: open
- Found by: known from 0.4.0, and a model developer
- Test: [`DeadlineTest.aCallThatWasAcceptedInTimeComesFirstHoweverLongItTakes`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) is expected to fail. [`DeadlineTest.butOnlyForAWhileAfterItWasAccepted`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java), [`DeadlineTest.andItHoldsUpNoLaterCaller`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java), [`DeadlineTest.aJamDoesNotPostponeADeadline`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java) pass
- Exposed: calls that do over 128,000 ticks of work in another contract before they reach one with a deadline. Under rules 8 the merge [refuses a call that is so slow in its own code](deadline-beats-a-timely-call.md). The test drives the machine alone, so it does not meet that refusal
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
