# A liar could hold one batch of old receipts for two minutes

- Ids: none
- Status: fixed
- Found by: a model developer, by reading, and then in the simulator
- Test: [`BackfillTest.aLiarThatDripsAnEndlessBatchGivesWayToTheOthers`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.aLargeRecordStillComesFromASlowSoleHolderThatHasGivenWay`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**Cause.** A batch may have 64 parts, which can be checked only together, and each part began the wait of 2 s again. That delayed `ready`, and not serving.

**Fix.** A server gives way after 4 s if another is still to be asked. That is no failure and no denial. The turn doubles each time for that height, so a large record still comes over thin links.

**Cost.** Such a record can take about three times as long.

**What a liar can still do.** Take the two minutes when it is the last to be asked, or is asked for a gap that was given up. It then looks just like a slow peer with the only copy of a large record.
