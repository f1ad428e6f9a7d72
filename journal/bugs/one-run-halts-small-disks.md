# One long run shuts out all payments on small disks, though its receipts fit

- Ids: `break-core/one-run-halts-small-disks`
- Status: fixed
- Found by: a model tester
- Test: [`SmallDiskTest.oneRunThatTakesHalfOfTheRoomHoldsUpNoPayment`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**How it showed.** With 250 MiB free, one run printed 120 MB. Doors refused every payment, and cuts came twice in 20 s. No release had this: it came with [the ration](flood-fills-disks.md).

**Cause.** Doors closed at a lower debt than cuts stopped, and an accepted run held the debt at the higher mark. That mark also allowed a burst only a third of the disk.

**Fix.** Ordinary deployments are admitted for as long as cuts are taken, and a burst may take over three quarters.

**What no fix can change.** A run that prints more in an hour than the disks hold must lose receipts, or be slowed. What a cut runs cannot depend on one validator's disk, so the cuts are slowed with it. Release 0.4.0 halted there.
