# The first fix for missing entries broke sound contracts

- Ids: `break-machine4/else-at-once-pays-twice`, `break-machine4/else-at-once-misses-answer`, `break-machine4/held-else-takes-late-call`, `break-machine4/other-contract-locks`, `break-machine4/locked-calls-stall-network`, `break-machine4/lock-holds-close`, `break-machine4/rationed-call-spins`
- Status: fixed
- Found by: a model tester, who was asked to break [that fix](old-calls-cut-in.md)
- Test: [`PassedCallsTest.anEntryThatIsOnItsWayThroughOthersIsStillWaitedFor`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aLoopHoldsNoLaterDeadlineThoughBothBranchesSendOnItsName`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aLoopInAnUpgradeHoldsNoneOfThePublishersOtherPrograms`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java), [`PassedCallsTest.aCallDoesNotWaitForAListenerThatComesLastInItsOwnRun`](../../calculus/machine/src/test/java/tollgate/machine/PassedCallsTest.java)

No release had these.

| How it showed | Cause | Fix |
|---|---|---|
| A gift was paid twice, and an answer was missed | With [two look-ups](two-lookups-pay-twice.md) anywhere in a contract, each `else` ran at once, before another program had answered | Undone |
| A loop held a board's close, and calls behind it stalled the whole network | A contract that sent an empty entry got a lock. Each call that waited for it stayed prompt, and so held every timer | Undone |
| A call to an upgradable contract never ended while room was rationed | It waited for a listener that its own run had set aside until after it | It waits for no such task |
| A loop kept an escrow open, and a late call was paid | A real deadline counted as a look-up if both branches sent on its name | Only `until now()` waits |
| A loop in one program held the publisher's others | All of a publisher's upgrades were filed together | An upgrade is known by the first version's names that it holds |

**The wrong guess.** That erring towards "this is a look-up" was harmless. The generated contracts never asked another program, and had no real deadline, so they could not show otherwise.
