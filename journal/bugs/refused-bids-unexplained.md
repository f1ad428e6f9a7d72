# A bursty run refused 10,261 of 14,067 bids

- Ids: K54
- Status: not a bug
- Found by: a model, reading the records of 0.6.0
- Test: none needed

**Seen.** A bursty run refused 73% of its bids. It was closed on [a likely cause](burst-refuses-most-bids.md), without its record.

**Reproduced** on four real validators, with about 34,000 deployments in 75 s each time.

| Schedule, as rate:seconds | Bids | Planned after their auction's end | Of those, refused | Others refused |
|---|---|---|---|---|
| 453:75, the control, with seed 7 | 12,509 | 0 | | 0 |
| 200:10, 4000:5, 200:60, with seed 8 | 12,756 | 9,669 | 9,669 | 0 |

**Cause.** The load's plan. A burst opens more auctions than the rate after it has slots for bids, so 76% of bids were planned too late, and exactly those were refused. The longest wait was 392 ms, and the audit was clean.
The first run's own record is still lost.
