# One missing height in an archive makes its successor give up all that is older

- Ids: `ops/hole-hides-older-history`
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.anArchiveIsNotDoneUntilItHasWhatLiesUnderTheHoldersHoles`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`LeaverApiTest.itGivesTheHighestThatALeaverCanProveInAGap`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java)

**How it showed.** The only archive had one flipped bit, and its key was rotated. The successor fetched down to that height and was `ready`, with none of 213 older receipts. The runbook then retires the old one.

**Cause.** A denial of a gap's top was taken for a denial of the whole gap. Only slow, random probes looked lower.

**Fix.** A member's denial names the highest lower height that it can prove, in bytes that 0.4.0 ignores. If that lies in the gap it is no denial, and the height is fetched before anything is given up. A leaver's status says the same.
A leaver also denies what is above its last height, where it used to say `behind` for ever. The API answers `pruned` for heights whose certificate lies in a gap.

**What remains.** Members of 0.4.0 name nothing, and are only probed. [Two more cases](leaver-misread.md) were found in this fix.

**Cost.** Half a second for each hole.
