# Dear timers starved cheap ones

- Ids: `dear-timers-starve-cheap-ones`
- Status: fixed
- Found by: a model tester, before services were released
- Test: [`ServiceAbuseTest.java`](../../ledger/state/src/test/java/tollgate/state/ServiceAbuseTest.java)

Services took turns at one timer each, whatever it cost. With four services whose timers took 2 million ticks, 100 cheap timers of a fifth took 401 cuts.

**Fix.** A service goes on until it has used 400,000 ticks, which is about 60 cheap timers.

A round still takes a cut for each service with a dear timer due. So a method that cares about a deadline must test `now()`.
