# A hundred readers of one dear view hold up all reads

- Ids: `api/dear-views-hold-up-all-reads`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`FloodTest.readsThatOverrunArePaidForByTheirOwnConnections`](../../network/api/src/test/java/tollgate/api/http/FloodTest.java)

**Seen.** Beside 100 connections that asked a view of 30 ms, balances took 4 to 8 s, and every page of history was `busy`. Payments were not held up.

**Cause.** By reading, `ServiceRoute` prices every view at 200 µs, though its proved work is known. So 64 are let in before one is charged, and their overruns land on the budget of all reads.

**Fix.** A connection now waits in line with what its own read overran, so cheap reads pass it, and no debt lands on all. On the ledger's worker, views and dry runs queue apart from other reads, and get half of the time.
We did not price a view by its proved work, which is a ceiling that most calls are far below.

**Cost.** Readers who connect anew for each view escape the first rule. They hold up no balance or page, but a cheap view can wait behind 64 of theirs. That is the same gap as [in history](history-reads-under-flood.md): until it has run, a request looks like any other.
