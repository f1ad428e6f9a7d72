# A bursty run refused 10,261 of its 14,067 bids

- Ids: none
- Status: not a bug
- Found by: a model tester, on real validators
- Test: none needed

The audit was clean, so each refusal had its cause. But no one knew why there were so many.

**Likely cause.** The plan makes them late. `Planner` gives each slot of the schedule to the oldest step that is due, and a burst's auctions draw more bids than the rate after it has slots.
These are counts from the plan alone, with seed 7 and no network:

| Schedule, as rate:seconds | Bids | Planned after their auction's end |
|---|---|---|
| 833:60 | 19,435 | 0 |
| 833:30, 4165:10, 833:30 | 36,438 | 12,136 |
| 500:10, 5000:3, 500:30 | 13,212 | 8,505 |
| 200:10, 4000:5, 200:60 | 12,912 | 9,627 |

The last is 75%, against that run's 73%. We did not find its schedule or its record, so it could not be counted itself.
The plan stays as it is, so that commits stay comparable. A refusal is cheaper than a bid, so the time after a burst is an easier load than its rate suggests.
