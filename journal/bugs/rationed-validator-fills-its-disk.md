# A validator that has stopped for a short disk fills it when it goes on

- Ids: `rationed-validator-fills-its-disk`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`SmallDiskTest.norDoesItFillItsDiskWithTheBacklog`](../../tools/sim/src/test/java/tollgate/sim/stories/SmallDiskTest.java)

**Seen.** With 12 MiB left under 600 deployments a second, it stopped with 2 MiB. 10 to 25 s later it used those within 3 s, and exited. It came back once room was made.

**Cause.** Its debt drained to just under the last step, and it took cuts again. The backlog came faster than the disk was measured.

**Fix.** One that is deep in debt takes no part while more than an eighth of its free space is sent to it in two seconds. No leap may be larger than that eighth either.

**What failed.** Dropping only the frames that did not fit left it taking votes without blocks, and its vote log went on growing.
