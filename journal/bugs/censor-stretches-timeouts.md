# Dismissing a censor gave the next leader more time

- Ids: F
- Status: fixed
- Found by: a model reviewer, by reading
- Test: [`BoundsUnderFaultsTest.aCensorBuysTheNextLeaderNoTime`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)

**Cause.** A term that ended because voters withheld their votes counted as one that may have been ended in haste, so every timeout grew by half. In the simulator, a leader with invalid cuts who followed a censor lasted 1.0 s.

**Fix.** For a validator that was withholding its votes, such a term stretches only the timeout on neglect. That leader now lasts 0.7 s. It was not measured on real validators, and [liars in a row still add up](leaders-in-a-row.md).
