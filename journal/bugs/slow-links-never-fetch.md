# Over links of a second or more, a wiped validator never comes back

- Ids: none
- Status: fixed
- Found by: a model developer, in the simulator
- Test: [`SlowFetchTest.aWipedValidatorComesBackOverLinksOfSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/SlowFetchTest.java), [`BackfillTest.aGapIsFilledOverTheSlowestLinks`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** With 1 s each way it was still `restoring` after 700 simulated seconds, though progress is promised up to 10 s.

**Cause.** The timeouts for a snapshot's head, its chunks and old receipts were fixed, at 1, 4 and 2 s.

**Fix.** They grow, up to 24 s, once more servers have been too late than can lie. It now serves after 28 s with links of 1 s, and after 341 s with links of 10 s.

**Cost.** After a long partition in the middle of a fetch, one lost request can wait out a grown timeout.
