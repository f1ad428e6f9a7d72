# An archive says ready without a leaver's history, after a restart or if it was once an ordinary member

- Ids: `ops/restart-forgets-leaver`, `ops/promoted-archive-gives-up`
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.aLeaverThatHasServedAnArchiveIsWaitedForAfterARestart`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.oneThatHasGivenUpAndIsThenMadeAnArchiveWaitsForLeaversOnce`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** With the old archive down for a moment, all said `ready` while its successor had 0 of 100 old receipts. In one case the successor had restarted in mid-fetch, 15 minutes after the handover. In the other it was a member that was given `archive`.

**Cause.** Which leaver had served it was kept only in memory. The ten minutes for other leavers ran from the handover, whenever the archive came to need them. And the note that it had already waited for everyone was the one that pruning writes.

**Fix.** An archive notes on its disk each leaver that has served it, until it seeks nothing more, and each gap for which it has heard everyone as an archive. The ten minutes run from when this process first needs a leaver.

**Cost.** A member that is made an archive is `filling` until every other member has answered once, as a new archive is. `SettledGapTest` had asserted the opposite, and now lets it hear them first.
If a leaver dies for good in mid-fetch, its successor stays `filling` until the operator deletes the note that the log names.
