# A lone archive that is away for two minutes loses deployments, and an upgraded network cannot be replayed

- Ids: K10
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`LastCopyTest.soDoesOneThatNoValidatorLists`](../../tools/sim/src/test/java/tollgate/sim/stories/LastCopyTest.java) is expected to fail

**Seen.** A lone archive that is away over about two minutes loses those deployments for good. An upgraded network can never be replayed.

**Cause.** Validators keep cuts only briefly, so no one else has them. See [journal/bugs/voting-archive-keeps-its-gaps.md](voting-archive-keeps-its-gaps.md), [network/README.md](../../network/README.md), [CHANGELOG.md](../../CHANGELOG.md).

**Fixed in part.** A validator [holds up to 1 GiB of cuts](../holding-cuts.md) for each listed archive that is away or has a gap, through its own restarts too.

**Left.** Nothing is held for an archive that is not listed, past 1 GiB, or on a short disk. Two archives that run on copies of one folder count as one, unless `holder-*` was deleted from the copy. No fix can bring back the cuts that a network pruned before its first archive.
