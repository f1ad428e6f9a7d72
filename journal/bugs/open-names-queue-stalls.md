# Empty programs that declare a few open names hold up everyone who declares one

- Ids: `break-heap/open-names-queue-stalls`
- Status: fixed
- Found by: a model tester, before any release had it
- Test: [`MergeLoadsTest`](../../ledger/state/src/test/java/tollgate/state/MergeLoadsTest.java)

**Cause.** The [limit on the merge's loads](heavy-terms-fill-heap.md) delayed every program with an open name once a cut had used its share. Twelve receives of large programs use it up.
A thousand deployments that declared those names then left the queue two in a cut, though all but the first cost nothing, and others waited behind them.

**Fix.** Rules 5 file the hash of an open name's shape in that name's index, so the merge loads no term. The limits remain for names on which only rules 4 have parked terms, and for very large indexes.
Past them, a program whose names the cut has looked at already is judged all the same.

**Cost.** About 40 bytes for each open name and arity in use.
