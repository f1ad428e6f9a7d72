# Calls are certified as executed, and dropped while their contract's state waits for room

- Ids: `ledger/write-dropped-while-run-waits`, the lead on `Exits.takeStranded`
- Status: fixed
- Found by: a model tester
- Test: [`CollectorTest.callsWaitForStateThatWaitsForRoom`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java), [`RationedHistoriesTest`](../../calculus/machine/src/test/java/tollgate/machine/RationedHistoriesTest.java)

**How it showed.** With room rationed, one call passed a journal's state to a private contract and waited. Three calls to `add` were `executed`, and added nothing.

**Cause.** The collector took state to be in flight only while its author's queue had tasks. A task that lacks room is filed under no author, and a receive that
arrives can be filed under another. The search for programs with no way left to retire had the same blind spot.

**Fix (rules 5).** Every task is also indexed under each other author whose code it holds, or a message that this author sent itself. It is a function of the task
alone, so no path can forget it. The switch builds the index for the tasks that are open. A call to someone else's contract does not count: a stranger's waiting call
would otherwise keep that program from ever being collected.

A receive that cannot be judged, since its program has work, is set aside and examined when that work ends. Before, nothing came back to it.
Whatever is dropped and would have been a payment or a call is now named in a receipt (`Losses`), by the collector, by a run's end and by retirement alike.

**Cost.** One index entry for each such task. A call that is dropped in its own cut is now `faulted`.

**What failed.** Naming every receive that waits for lost state made each finished loop's contract a fault, so contracts are left out. Keeping an unjudged name in the
queue of suspects would have let one waiting run use up the collector's time in every cut. The first random test passed without the fix: its callers put up no
deposit, so they waited too and never met the state in flight.
