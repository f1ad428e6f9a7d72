# Anyone can raise an open name's toll, and keep it

- Ids: K29
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** Anyone can raise an open name's toll and keep it. The libraries lack `deploy`'s dry run for tolls that no type shows.

**Cause.** Not traced beyond the earlier record. See [calculus/syntax/README.md](../../calculus/syntax/README.md), [clients/README.md](../../clients/README.md).
