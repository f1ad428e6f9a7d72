# Eight more changes of committee made an archive's successor forget the leaver

- Ids: `ops4/eight-changes-forget-leaver`, `break-saved4/marked-archive-forgets-leaver`
- Status: fixed
- Found by: a model tester
- Test: [`MovedValidatorsTest.anArchiveStillKnowsALeaverAfterManyChanges`](../../network/node/src/test/java/tollgate/node/MovedValidatorsTest.java), [`BackfillTest.oneThatLeftLongAgoIsAskedByAnArchiveUntilTheGapIsGivenUp`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** While a successor was still fetching, the committee changed eight more times. It said `ready` at once, with 0 of 100 old receipts.

**Cause.** Only the leavers of the last eight handovers were listed, and no one waited for one that was not.

**Fix.** An archive lists those of the last 1,000. It asks the older ones only for a gap that it has not yet given up, or if they have served it, so a restart with an old gap takes no longer.

**Cost.** Before an archive first gives a gap up, each former validator whose address drops packets costs it 24 s.

**The fix first missed** an archive that is one only by [its folder's mark](archive-forgotten.md), since it read the config. Another model tester found that. It now goes by what the mark settles, which only that tester's script shows.
