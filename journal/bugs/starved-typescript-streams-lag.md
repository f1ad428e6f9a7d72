# TypeScript streams lagged by 123 s in a starved process

- Ids: K40
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** TypeScript streams of a subject with 15 receipts a second lagged 123 s in a starved process.

**Cause.** Not confirmed. See [journal/promises-checked.md](../promises-checked.md).
