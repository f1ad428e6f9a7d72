# A retired name locks what a service collects

- Ids: `plain/retired-name-locks-collected-money`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`PlainAndServicesTest.whatIsCollectedNeedsAWayOutThatCannotRetire`](../../ledger/state/src/test/java/tollgate/state/PlainAndServicesTest.java)

**Seen.** `till!(collect())` aborted once the till had retired, and so did `payHeir`.

**Cause.** Only cells and tables counted as holding money.

**Fix.** A send needs its `else` in a service that collects and never ends. A `collect` that is only a send's field is no way out.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
