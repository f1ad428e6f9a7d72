# A late bid passed the close because it had been queued for 10 s

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`TimersInLineTest.aLateBidThatWaitedForLongStillWaitsForTheTimersBeforeTheClose`](../../ledger/state/src/test/java/tollgate/state/TimersInLineTest.java)

**Seen.** A tender had 30 heavy timers due just before its close. A bid that was final after the close waited 20 s behind a flood, and was then accepted.

**Cause.** A call waits 10 s for a service's timers before the service leaves its line. That was counted from the call's own time, so the queue had used it up before the first timer ran.

**Fix.** It counts from the cut in which the service's timers first proved too slow. One small record lists such services.
