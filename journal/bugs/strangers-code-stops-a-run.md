# A stranger's code that a call wakes can make that call wait for room

- Ids: E
- Status: fixed
- Found by: a model that read the code
- Test: [`HeldUpTest.aStrangersCodeThatACallWakesDoesNotStopIt`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`HeldUpTest.norDoesItUseUpTheDepositFirstOrGetLost`](../../ledger/state/src/test/java/tollgate/state/HeldUpTest.java), [`RationedHistoriesTest.soItIsWhileStrangersListenAndTheirCodeAllRuns`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java)

**How it showed.** A contract sent on a name where a stranger listened. The call was `running` until the stranger's code had been lent all that it asked for, and the contract's later activations waited with it.

**Cause.** Code that a run wakes is part of that run. It shares the deposit, and one task that lacks room stops them all.

**Fix (rules 5).** Code that a contract wakes without having chosen it is set aside, with all that follows from it: it runs once the run has nothing else to do.
If it then lacks room, the deployment gets its final receipt. The rest goes on as a timer's run does, in the stranger's share, and reports in `follow-up` receipts.
The mark is a high bit of the task's serial. The first version had [two holes](listener-holds-call-or-refunds.md).

An import, a name that was looked up by a literal URI, an upgrade, an answer to a receive of the same run and whatever the deployment's own code wakes all count as chosen. So `executed` does not come before their effect.

**Cost.** A listener's output comes after the contract's. What it stores still takes the caller's deposit, up to the amount shown.

**Rejected.** A run of its own from the start: each would get a first slice, and hold every timer meanwhile. Deciding by the author of the task that lacks room: a stranger would call a second program.
