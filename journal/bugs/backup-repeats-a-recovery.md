# A backup that held a recovery order repeated the recovery, and forked history

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RestoredDisksTest.survivorsThatAreCopiesCarryNoRecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/RestoredDisksTest.java)

**Seen.** Folders were copied after `committee recover`, and restored later, on rebooted machines. The survivors logged that they were copies, and voted all the same.

**Cause.** A recovery cleared the doubt of a copy, since the command had checked the disk. But the order is obeyed at every start.

**Fix.** A survivor that is a copy stays one, and its answer is no survivor's.

**Cost.** A survivor whose folder is moved after `recover` [needs `resume`](moved-survivor-stalls-a-recovery.md). Images of the survivors with the order are [a power cut during the recovery](restored-disks-can-still-fork.md).
