# Calls wait for lost state untold, if a contract passed it on from an inner body

- Ids: none
- Status: fixed
- Found by: a model developer, with seeds 12, 14 and 29 of `RationedHistoriesTest`
- Test: [`CollectorTest.soTheyAreIfItWasPassedOnFromAnInnerBody`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java), [`CollectorTest.butOnlyOnceAnAnswerThatItWaitedForHasLostIt`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java)

**How it showed.** A call read `executed`, had no effect, and its reserve stayed held. No later receipt said so.

**Cause.** A private contract counted as unable to bring state back only if each body that calls it had itself just taken that state. A body inside such a body did not count, so the state was never known to be lost.
And only the newest holder of the state's name was examined, so one that waited for something else hid all older calls.

**Fix (rules 5).** The search goes on from a receive that could send the state to the private name that it waits on, and to that name's holders. The state is lost if each of them must first take it, or is stuck likewise.
That covers inner bodies, joins, one-shot receives and timers alike.

A receive that stands in the way need not hold the state's name, so nothing would have the state examined again when it goes. The search therefore leaves a watch on each name that it passed.

| Rejected | Why |
|---|---|
| Counting inner bodies as takers | One may be parked with the state, and calls that would have been served would be dropped |
| Examining every such name whenever its program runs | A program with a lock for each order would pay for all of them in each call |

**Cost.** One look into the index for each name that a cut changed, and an index entry for each watch.
