# Restarts let a validator fill a short disk, and halt

- Ids: `restarts-fill-a-short-disk`
- Status: fixed
- Found by: a model tester
- Test: [`SmallDiskTest.restartsForgiveNoDebt`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Seen.** Two long runs had stopped the cuts on a disk of 100 MiB. A few restarts filled it.

**Cause.** The [ration's](../small-disks.md) debts lived only in memory, so each start allowed a new one.

**Fix.** They are the name of an empty file, which changes when it is off by a 64th of the free space. A start that finds one takes no cut until it has measured the disk.

**Cost.** A restart no longer ends a slowdown. Making room still does.
