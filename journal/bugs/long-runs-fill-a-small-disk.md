# In a network of one validator, long runs fill a small disk and halt it

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`SmallDiskTest.aLoneValidatorsLongRunsWaitForRoom`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Seen.** Three runs that each printed 200 MB filled a disk of 100 MB. The validator said `ready` with 536 KiB free, and then exited with 70.

**Cause.** A validator whose [disk cannot keep up](../small-disks.md) stops its cuts by not listening to its peers. A committee of one needs none.

**Fix.** By the same measure, `Backpressure` has it propose no cut.

**Cost.** As in a larger committee, cuts then come only at the disk's pace, which [can be very slow](nearly-full-disk-stays-slow.md), until the operator makes room.
