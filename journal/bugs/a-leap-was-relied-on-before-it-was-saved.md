# After a power cut, a validator that had leapt could not get back to what it had signed

- Ids: none
- Status: fixed
- Found by: a model reviewer, by reading 0.8.0
- Test: [`SkippedHeightsTest.allLeapInTurnAndThenLosePower`](../../tools/sim/src/test/java/tollgate/sim/stories/SkippedHeightsTest.java)

**How it showed.** In the simulator, four validators leapt in turn with no restart point in between, and then lost power. Each began below its own hole, and its disk led no further. The halt itself was not shown: with so little data the vote logs still held the missing cuts.

**Cause.** A landing was saved only if a snapshot happened to be due, and yet the validator signed later heights, and its vote log forgot the skipped cuts.

**Fix.** Consensus jumps to a landing only once that is saved.
