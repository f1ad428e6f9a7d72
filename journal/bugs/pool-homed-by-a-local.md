# A pool whose home is `let me = self()` goes to the publisher

- Ids: `contracts/pool-homed-by-a-local-goes-to-publisher`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "self() is a home by any way"

**Seen.** The publisher took 4,900 of savers' change with `payHeir`.

**Cause.** Only the bare term `self()` counted as the service's own address.

**Fix.** If `self()` gets into any variable, row, argument or result, every recipient that is worked out may be it, and the service must collect.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
