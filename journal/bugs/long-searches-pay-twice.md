# Long searches let several calls find one entry missing

- Ids: `break-machine3/old-searches-cut-in`, `break-machine3/upgrade-search-pays-twice`
- Status: fixed
- Found by: a model tester, who was asked to break [the fix of `crowded`](crowded-loses-state.md)
- Test: [`LongSearchTest.aBurstOfLongSearchesAddsAMissingEntryOnce`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java), [`LongSearchTest.aSearchThatOutlastsItsProgramFindsNothingMissing`](../../calculus/machine/src/test/java/tollgate/machine/LongSearchTest.java)

**How it showed.** With 12,000 tuples for keys, a burst of 1,000 calls paid a one-time bonus up to six times. After an upgrade, eight calls did.

**Cause.** A deadline passed while another call had the entry in hand. That call was long and the backlog over 10 s old, or it was in the first version's queue, where an upgrade's deadlines do not look.

**Fix (rules 5).** Order alone no longer decides. An index says which queued tasks hold a message on each private name, or have taken one in an earlier body and may put it back.
The `else` of `until now()` asks it, and if in doubt the receive waits for another second. An upgrade's terms no longer queue a second time on the names that it keeps.
A receive that was on its way while its program retired is cleared too, where its `else` would have seen an empty table.

**Rejected.** Counting patience from when the call in the way began. A short call could then wait 10 s for each of a stranger's long ones.

**Cost.** A look into that index for each such `else`, and entries in it for tasks that outlast a slice. [A wider rule](old-calls-cut-in.md) covers entries that it cannot see.
