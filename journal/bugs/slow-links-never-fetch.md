# Over links of a second or more, a wiped validator never comes back

- Ids: `core/slow-link-never-restores`
- Status: fixed
- Found by: a model developer in the simulator, and a model tester on real processes
- Test: [`SlowFetchTest.aWipedValidatorComesBackOverLinksOfSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java), [`BackfillTest.aGapIsFilledOverTheSlowestLinks`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** With 1 s each way it was still `restoring` after 700 simulated seconds, though progress is promised up to 10 s. Behind real links of 0.6 s each way, every fetch failed for the 90 s that were watched.

**Cause.** The timeouts for a snapshot's head, its chunks and old receipts were fixed, at 1, 4 and 2 s.

**Fix.** They grow, up to 24 s, once more servers have been too late than can lie. It now serves after 28 s with links of 1 s, and after 341 s with links of 10 s. The tester's script passes: the state comes at 0.6 s each way, and old receipts at 1.2 s.
[A slow sole holder](slow-sole-holder.md) took a further fix.

**Cost.** After a long partition in the middle of a fetch, one lost request can wait out a grown timeout.
