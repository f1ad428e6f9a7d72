# One bad bit costs an archive that fetched its history up to 32 heights

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ShelfTest.aLoneLostHeightTakesNoneBelowWithItsCertificate`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**Seen.** A bit was flipped in one height's receipts. The heights below it were no longer served either.

**Cause.** Fetched history keeps one certificate in 32 heights, and a proof's chain stopped at the lost height.

**Fix.** Every chain crosses a lone lost height, by the copy of its checkpoint in the record above. A wider gap breaks the chain for good, and still includes the heights below whose certificate lay in it.

**Cost.** A few more reads for each gap that a page looks at.
