# An archive that has left serves no history after a restart unless it is fed, and its successor gives the receipts up

- Ids: `operator/restarted-leaver-serves-no-history`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`VotingArchiveTest.oneThatHasLeftShowsItsHistoryAfterARestartThoughNoOneFeedsIt`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)

**Steps.** The APIs use TLS with a private authority. Only the archive has the old receipts. Replace it as documented, with a successor whose JVM trusts that authority. Restart the leaver once, and keep it running.

**Expected.** The successor fetches the receipts.

**Seen.** The leaver stays `catching-up`, and answers `/v1/cuts` with 503. After ten minutes the successor gives up heights 0 to 91, and is `ready` with no warning in its status. The leaver is then stopped, as the manual says, and `tollgate receipt` finds a certified payment nowhere. `run --full` shows that ending, in 12 minutes.

A stalled network gave the same 503 without TLS.

**Cause** in 0.6.0 (read, and it fits the logs). Since 0.6.0 a leaver moves on as a follower. `Validator.isRetired` (network/validator/src/main/java/tollgate/validator/Validator.java:505) is then false, because `Epoch.isMissingFrom` (Epoch.java:201) holds only for a `Post.Member`. So `Inquiries.phaseForHeights` (Inquiries.java:189) no longer opens its history, which stays closed until a source feeds it a fresh cut (feed/Feed.java:294). Its JVM does not trust the others' certificates, which it did not need in order to vote.

**Fix.** A leaver serves history after a restart.

**Cost.** A leaver that is not fed answers from the history that it has, which may end early.
