# Calls wait for lost state untold, if a contract passed it on from an inner body

- Ids: none
- Status: open
- Found by: a model developer, with seeds 12, 14 and 29 of `RationedHistoriesTest`
- Test: [`CollectorTest.soTheyAreIfItWasPassedOnFromAnInnerBody`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java)
- Exposed: callers of a contract that has already lost its state to a fault in a private contract
- Meanwhile: do not deploy with `--allow-faults`; such calls are dropped, and told, when the program retires

**How it shows.** A call reads `executed`, has no effect, and its reserve stays held. No later receipt says so.

**Cause.** A private contract counts as unable to bring state back only if each body that calls it has itself just taken that state. A body inside such a body does not count, so the state is never known to be lost.

**What would fix it.** The collector would have to show that none of those inner receives is parked. They need not hold the state's name, so its search does not meet them. A mistake there drops calls that would have been served, and it was not tried.
