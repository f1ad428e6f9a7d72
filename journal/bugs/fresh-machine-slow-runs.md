# Two one-core runs on a fresh machine had p99s of 17 and 18 s

- Ids: K49
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** Two one-core runs on a fresh machine had p99s of 17 and 18 s, and 7,457 unserved. The guess, untouched memory, was not tested.

**Cause.** Unknown. See [journal/figures-of-0.6.0.md](../figures-of-0.6.0.md).
