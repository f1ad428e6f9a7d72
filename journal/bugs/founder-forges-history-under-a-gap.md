# A small past committee could plant false history under a gap

- Ids: none
- Status: fixed
- Found by: a model, by reading
- Test: [`BackfillTest.aCertificateThatTodaysLiarsCouldHaveMadeProvesNoUnlinkedBatch`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**Cause.** History is fetched downwards, by hashes. Under a gap that no one can fill there is no hash, so a batch was believed on its certificate. A sole founder is a quorum of the first epoch for ever, and one liar of four today. We showed it in the test alone.

**Fix.** Such a certificate counts only if its committee's quorum is more than may lie today. A peer that names a height which could not be proved so counts as lacking it, and is not blamed.

**Cost.** Once a committee has more than doubled, its early history is copied only where it links up. Those who hold the rest keep it.
