# On a nearly full disk the rate falls to a few a second, and may stay there

- Ids: K25
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`SmallDiskTest.theRateFallsByNoMoreThanHalfInASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Seen.** On a nearly full disk the rate falls abruptly to a few a second, and may stay there until an operator makes room.

**Cause.** Not traced beyond the earlier record. See [journal/small-disks.md](../small-disks.md).

No fix has been tried since 0.6.0.
