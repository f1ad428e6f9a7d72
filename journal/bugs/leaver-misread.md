# An archive's successor takes a leaver's read error for a denial, and a denial for silence

- Ids: `break-saved/leavers-read-error-is-final`, `break-saved/late-leaver-never-read`
- Status: fixed
- Found by: a model tester
- Test: [`ChangingCommitteeTest.aLeaverDeniesNothingThatItsDiskMayYetGiveBack`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`LeaverApiTest.itGivesTheHighestThatALeaverCanProveInAGap`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java)

**How it showed.** While one file of the leaver could not be read, its successor said `ready` with 0 of 56 old receipts. And from an archive that had been down for hours when it was replaced, nothing was ever fetched.

**Cause.** A member is `filling` while it retries a file, and so denies nothing, but a leaver has no such phase. And `behind`, for a height above a leaver's last, counted as no answer.

**Fix.** A leaver withholds what it lacks for the ten minutes in which it retries a file. `behind` is a denial of that height, and the successor finds the leaver's last by halving. No denial counts until the leaver has shown its status, which a proxy in front of it cannot.

**Cost.** Up to 30 more requests, once.
