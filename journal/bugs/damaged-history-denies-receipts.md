# A validator that finds its history damaged says that a payment never ran

- Ids: `operator/damaged-newest-history-is-hidden`, `core/damage-answers-pruned`
- Status: fixed
- Found by: a model tester
- Test: [`DamagedHistoryTest`](../../tools/sim/src/test/java/tollgate/sim/stories/DamagedHistoryTest.java)

**How it showed.** After one bad bit in the newest file, a `stale` validator gave a purse's history as complete without the latest payments, and denied their ids.

**Cause.** Dropping the newest file lowered the top of the history, so no gap showed. A read that was queued behind the one that found any damage was also judged by the phase from before.

**Fix.** A validator is `catching-up` while its history ends below the highest height that it has held. A read is withheld if a file was lost after it was asked.
Any other exception in a read of history, but for a failing disk, now withholds the answer too, and no longer ends the process.
