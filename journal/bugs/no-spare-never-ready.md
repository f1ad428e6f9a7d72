# On a nearly full disk, a gap of one height is never mended

- Ids: `break-core/no-spare-never-ready`
- Status: fixed
- Found by: a model tester
- Test: [`SmallDiskTest.aSmallGapIsMendedWithNoSpaceToSpare`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**How it showed.** With 30 MiB of history and 9 MiB free, one bad bit left a validator `filling` for good. No release had this: it came with [the ration](flood-fills-disks.md).

**Cause.** Nothing was fetched without spare space.

**Fix.** Fetched heights then count as debt, and are fetched while that is under an eighth of the free space.
