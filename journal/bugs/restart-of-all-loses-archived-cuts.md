# A clean restart of everything makes both archives lose deployments that they had shown

- Ids: `followers/restart-of-all-loses-archived-cuts`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LastCopyTest.aStopSavesEveryCutThatWasShown`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java)

**Steps.** Run four validators, and two archives that name each other. Pay, and see the receipt on both archives. Stop the validators, and then the archives, with SIGTERM. In a later minute, at second 36, start the validators and pay again. Start the archives 30 s after them.

**Expected.** The archives are whole: they missed about 20 s of the running network.

**Seen.** Both lack the last seconds before the stop, with that payment, for good. `replay` can never pass again. The receipts survive.

**Cause** in 0.6.0 (by reading). Paths are under network/validator/src/main/java/tollgate/validator.
- `Validator.stop` (Validator.java:299) syncs history, but not `KeptCuts`. Up to 10 s of cuts, or 100 s of idle ones, are only in `CutLog.Writer.unwritten`.
- Validators keep two snapshots' cuts, by cut time (snapshot/Snapshots.java:153, Schedule.java). The first cut after the stop makes one snapshot, and the next full minute another. So everything from before the stop goes 0 to 60 s after the start, and not 60 to 120. After a power cut this cause suffices.

**Fix.** A stop saves cuts, and time in which validators were down does not age those of the present epoch. [Past epochs' still age](downtime-ages-past-epochs.md).

**Cost.** Validators prune no cuts in their first minute, unless the disk is short.
