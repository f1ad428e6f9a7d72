# A leader that fills its own cuts can censor a validator for its whole term

- Ids: K39
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** A leader that fills its own cuts can censor a validator for its whole term.

**Cause.** Not traced beyond the earlier record. See [journal/bugs/leader-leaves-out-a-lane.md](leader-leaves-out-a-lane.md).
