# A query with half a character reads another key's row

- Ids: `api/half-a-character-reads-another-row`
- Status: open
- Found by: a model tester, on real processes
- Test: none yet

**Seen.** A view and a table, asked for `"ann\ud83d"`, gave the row of `"ann?"`.

**Cause.** By reading, `DataJson` accepts a lone surrogate, and `Value` encodes it as `?`.

**Fix.** None yet.
