# On a nearly full disk the rate falls to a few a second, and may stay there

- Ids: K25
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`SmallDiskTest.theRateFallsByNoMoreThanHalfInASecond`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) covers the part that is fixed. [`SmallDiskTest.theRateComesBackWithNoOperator`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java) is expected to fail
- Meanwhile: make room when the log says that deployments are rationed

**Seen.** On a nearly full disk the rate falls abruptly to a few a second, and may stay there until an operator makes room.

**Cause.** The door admitted everything until its debt reached a limit, and then only its share of the lasting pace. See [the design](../small-disks.md).

**The abrupt fall is fixed.** A door now spreads what it may yet add over 20 s. In the simulator, four doors on one disk of 12 MiB admitted so many payments in each second:

| Rule | The fall |
|---|---|
| Before | 100, 78, 0, 4 |
| Over 3 s, once there is a debt | 99, 30, 15, 8, 5, 0 |
| Over 10 s, with the room before the mark | 100, 76, 33, 20, 16, 12 |
| The same over 20 s | 97, 88, 57, 47, 39, 34, 30, 21, 16 |

That test once failed on 4 followed by 1, and now ends in 3, 1, 3, 1, which passes since it rounds down. A second test also counts two seconds at a time under 8 a second, and demands that some are admitted.

**Cost.** A door is slowed earlier. With 1 GiB free and nothing stored, each of four admits about 6,000 a second, and each of 300 about 80.

**Why the low rate has no fix.** Receipts are promised for an hour, so a disk with S bytes to spare can admit only S bytes of them in that hour, under any rule. The rate comes back as they age: with 48 MiB and five minutes' retention, it went from 1 a second to over 200.
It stays low for good if the disk cannot hold the reserve and a new base of the state, since the old base cannot go before the new one is whole. [Two versions](../small-disks.md#on-real-processes) let the base use the reserve, and both stopped all cuts.

**What failed: detecting an unshared disk.** A validator took its disk for unshared while the free space and its own files kept their sum. Its base could then use the reserve, up to just short of the debt that stops cuts.
In the simulator, one validator with a state of 4.5 MiB, segments of 128 KiB and 5 s of receipts was offered 100 payments a second for six minutes. Its cuts and votes took no room.

| Room, in MiB | Rate at the end, by both rules | Cuts nearly stop after | With the attempt |
|---|---|---|---|
| 5 | 0 | 240 s | 150 s |
| 8 | 0 | 270 s | 240 s |
| 10 | 0 | Not in the run | 300 s |
| 12 | 0 or 1 | Not in the run | 330 s |

It won nothing at any of eight sizes, and was undone. Our guess that a finished base gives the room back was wrong: by reading, the log is freed only from its start, and untouched nodes are moved from there only once it is 2.5 times the state's weight (`Cleaner.lengthMax`).

**Left to try.** A short disk could clean sooner. That must first write the state again, so it would only move the size below which this happens.

**Where the room goes in the failing test.** After two minutes, 1.3 MB are cuts and 1.7 MB votes that lie in a first segment, which cannot go before it is full. The state's log has grown by 1.5 MB, and still grows by 12 KB a second at two payments a second, which is three times the pace that the ration allows.
Smaller segments of cuts and votes might pass the test. But they would give a real disk only 12 MiB, and the state's log would still use the room up, so that was not done. The changes must go to other files than the pages, or be freed without a new base.
