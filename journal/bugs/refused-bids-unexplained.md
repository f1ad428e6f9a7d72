# A bursty run refused 10,261 of 14,067 bids, for a cause that is only likely

- Ids: K54
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** A bursty run refused 10,261 of 14,067 bids. It was closed on a likely cause, without its record.

**Cause.** Not confirmed. See [journal/bugs/burst-refuses-most-bids.md](burst-refuses-most-bids.md).
