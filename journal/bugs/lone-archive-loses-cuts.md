# A lone archive that is away for two minutes loses deployments, and an upgraded network cannot be replayed

- Ids: K10
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** An archive that votes never refetches lost cuts. A lone archive that is away over about two minutes loses those deployments for good. An upgraded network can never be replayed.

**Cause.** Validators keep cuts only briefly, so no one else has them. See [journal/bugs/voting-archive-keeps-its-gaps.md](voting-archive-keeps-its-gaps.md), [network/README.md](../../network/README.md), [CHANGELOG.md](../../CHANGELOG.md).
