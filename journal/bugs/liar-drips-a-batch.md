# A liar could hold one batch of old receipts for two minutes

- Ids: none
- Status: fixed
- Found by: a model developer, by reading, and then in the simulator
- Test: [`BackfillTest.aLiarThatDripsAnEndlessBatchGivesWayToTheOthers`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.aLargeRecordStillComesFromASlowSoleHolderThatHasGivenWay`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.soDoesOneThatIsAskedLastBecauseTheOthersWereSilent`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**Cause.** A batch may have 64 parts, which can be checked only together, and each part began the wait of 2 s again. That delayed `ready`, and not serving.

**Fix.** A server gives way after 4 s if another linked peer has not denied the height. That is no failure and no denial. The turn doubles each time for that height, so a large record still comes over thin links.

**A first fix fell short.** It gave way only to peers that were still to be asked. If the honest ones had been silent for a moment, the liar came last and kept its two minutes.

**Cost.** Such a record can take about three times as long.

**What a liar can still do** is [to play a slow peer with the only copy](liar-plays-the-slow-holder.md).
