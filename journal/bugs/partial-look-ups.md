# A look-up leaves out follow-ups in silence, or calls a part of a run whole

- Ids: `storage/filling-hides-follow-ups`, `clients/verify-part-of-run` (the API)
- Status: fixed
- Found by: a model tester
- Test: [`WholeHistoryTest.aLookUpSaysWhenFollowUpsMayBeMissing`](../../tools/sim/src/test/java/tollgate/sim/stories/WholeHistoryTest.java), [`HeavyRequestsTest.aRunThatGoesOnIsNotShownAsWhole`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java)

**Cause.** A look-up asked only whether an older receipt could change it, and not a newer one in a gap. `wholeRun` did not ask whether the run had ended.

**Fix.** Under a gap that is being filled, the JSON is `not-ready`. If follow-ups may be missing for any other cause (there are over 64, the gap was given up, or the validator is stale), it has `moreFollowUps`. The binary form has no follow-ups, and is served as before. `wholeRun` needs a final receipt.

**Cost.** None.
