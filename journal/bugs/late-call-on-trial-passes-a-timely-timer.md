# In a full ledger, a later call fired a deadline ahead of an earlier timer

- Ids: `late-call-on-trial-passes-a-timely-timer`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`WaitingTest.aLaterCallOnTrialStaysBehindAnEarlierTimer`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** A standing order was to vote by a timer, 2 s before a poll closed. A stranger filled the ledger, held the plain line, and sent one idle call before the order's time and one after the close. The poll counted no vote.

**Cause.** A trial moves the plain clock to its call's time, and fires no timer on the way. The later call then fired its own contract's deadline, ahead of the other contract's earlier timer.

**Fix.** A cut's trials stop before a call whose time lies past a timer that has yet to fire. The call keeps its place, the cut brings the clock to it, and the next cut tries it. This holds for a cut's first trial too: the test showed the same loss when the earlier call is refused, and so leaves the later one first.

**Cost.** In a full ledger, a call on trial waits one more cut if a plain timer has just come due. By reading, while one is due in every cut, a cut tries the calls of only one time, so such a backlog does not shrink while new ones come in every cut. Firing timers inside the trial would avoid that, but the trial and the run must then fire exactly the same ones.
