# A hundred readers of one dear view hold up all reads

- Ids: `api/dear-views-hold-up-all-reads`
- Status: open
- Found by: a model tester, on real processes
- Test: none yet

**Seen.** Beside 100 connections that asked a view of 30 ms, balances took 4 to 8 s, and every page of history was `busy`. Payments were not held up.

**Cause.** By reading, `ServiceRoute` prices every view at 200 µs, though its proved work is known. So 64 are let in before one is charged, and their overruns land on the budget of all reads.

**Fix.** None yet.
