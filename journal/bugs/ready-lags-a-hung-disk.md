# `/v1/ready` says ready for 6 s of a hung disk, and a starting validator counts as in for 2 s

- Ids: K18
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`StateOnDiskTest.oneWhoseDiskHasHungForTwoSecondsIsNotCalledReady`](../../tools/sim/src/test/java/tollgate/sim/stories/StateOnDiskTest.java) is expected to fail

**Seen.** `/v1/ready` says ready for 6 s of a hung disk. A starting validator counts as in for 2 s.

**Cause.** `DiskWatch` tells a hung disk from a slow one only by waiting: 5 s behind votes, and 30 s behind history. `ClockWatch.out` counts a linked peer as in until a poll says otherwise. See [journal/bugs/checkers-say-clean.md](checkers-say-clean.md), [journal/bugs/call-ignored-its-messages.md](call-ignored-its-messages.md), [journal/bugs/hung-disk-says-ready.md](hung-disk-says-ready.md), [journal/promises-checked.md](../promises-checked.md).
