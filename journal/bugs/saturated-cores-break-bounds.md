# On saturated cores, faults within the limit break both bounds on time

- Ids: K35
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** On saturated cores, faults within the limit gave silences of 5.3 s and p99s of 5.4 s, which breaks both promised bounds. Six kinds of round that broke one were never rerun with free cores.

**Cause.** Not confirmed. See [journal/promises-checked.md](../promises-checked.md).
