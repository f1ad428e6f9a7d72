# A disk that was known to be a copy still counted as a witness

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.norOnceItIsKnownToBeACopy`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** Of four, one was away, two were restored as images, and the last as a copy, which it noticed. The three others took its answer, and forked history.

**Cause.** Our first rule let only copies distrust copies, to spare operators after a plain move.

**Fix.** A copy counts towards no one's nine-tenths. That is also the simpler rule.

**Cost.** If all stop, and over a tenth come back on copied folders, a quorum must be resumed. Move folders while the others run.
