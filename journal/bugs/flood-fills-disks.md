# A paid flood fills every validator's disk with receipts

- Ids: N45
- Status: fixed
- Found by: a model developer, by reading
- Test: [`SmallDiskTest`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java), [`ShelfTest.aFullDiskPrunesNothingInsideTheHour`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**How it showed.** By reasoning: the last hour was kept whatever its size, which can be 18 GB, and a full disk halts a validator. All would halt together.

**A wrong fix.** The first pruned inside the hour on a nearly full disk. That lost confirmed receipts, and weakened a promise of 0.4.0.

**Fix.** Nothing is pruned early. Once the disk is nearly full, history may grow by its spare space in an hour, and growth past that pace is a debt ([the steps](../../network/validator/README.md#a-small-disk)).
As the debt grows the door turns dear deployments away. Other doors, liars, long runs and timers get past a closed door, so at last the validator stops hearing consensus.
That is a partition, which the protocol already survives: a few fall behind, and over a third slow the cuts to what their disks can bear. The debt drains with time, so it needs no operator.

**Not done.** Holding back only execution would let final cuts pile up, and roomy validators run ahead of the certificates without bound. History also ages only by the time of cuts that have run.

**Against 0.4.0.** That release turned no one away for its disk, and halted when it was full. At first the ration refused dear deployments after a burst of a ninth of the free space, which 0.4.0 would have survived. It now begins only in the last 2 GiB, or the last quarter of a small disk
(`SmallDiskTest.aBurstThatLeavesOverAQuarterOfTheRoomTurnsNoOneAway`). So the limit is reached where 0.4.0 was about to halt, with one exception: a flood that would have ended by itself inside that last part.
That cannot go. A validator cannot know that a flood will end, and receipts age only while cuts are made, so it must keep room for an hour of them.

**Cost.** Under such a flood, small disks make doors say `busy`. Runs that were accepted, and print more than the disks hold, [slow everyone](one-run-halts-small-disks.md). A network of one validator has only its door. A disk that something else fills still halts its validator.
