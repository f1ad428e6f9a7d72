# A soak left 135,248 unserved, and history's catalogs kept growing

- Ids: K50
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** The first soak left 135,248 unserved, "probably" by a starved generator. History's catalogs kept growing in both soaks.

**Cause.** Not confirmed. See [journal/soak.md](../soak.md).
