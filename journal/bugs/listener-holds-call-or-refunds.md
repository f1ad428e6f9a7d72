# A stranger's listener still held a call that began before rationing, and a retiring program's refunds

- Ids: `break-machine/listener-at-the-threshold-holds-call`, `break-machine/listener-holds-refunds`
- Status: fixed
- Found by: a model tester, in [an earlier fix](strangers-code-stops-a-run.md)
- Test: [`HeldUpTest.notEvenIfThatCodeIsWhatStartsTheRationing`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.norDoesItHoldWhatTheCallSendsHome`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java)

**How it showed.** A listener that itself passed the limit of unpaid state kept the call `running`. And a `cancel` that retired its program read `executed`, while a backer's 50,000 tokens stayed held for half an hour.

**Causes.** Code was set aside only if room was rationed when it was woken. And what a run does as it ends still waited for that code.

**Fix (rules 5).** Strangers' code is always set aside. Before it may wait, the run clears the programs that its call retired, and refunds the deposits that it had kept. That holds for timers' runs too.
A program that retires in the stranger's own work is cleared at the end, as it may still be paying out.

**Cost.** In any run, a listener's output comes after the contract's.

**Rejected.** Moving the stranger's tasks to a new run. They may hold names that the old run made, and its end would drop what waits on those.
