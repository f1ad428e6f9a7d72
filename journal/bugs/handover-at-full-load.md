# At full load, a new epoch's first leader is skipped

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model, on 300 real validators at 10,000 a second
- Test: [`HandoverTest`](../../network/consensus/src/test/java/tollgate/consensus/HandoverTest.java)

**How it showed.** One validator left. 260 voted to skip the new epoch's first leader, and the worst second's p99 was 8.0 s.

**Cause.** A new epoch knew nothing. It took the load for light, so lanes sent their small blocks to the leader alone, and the leader sent its first cut with all of those to everyone. One crew in each region got all that had waited. And the first term fell to a fixed member, however far behind it was, and could have no stand-in.

**Fix.** An epoch inherits the pace and the list of who is up, and the last leader stands in for the first term. [The journal](../a-handover-under-load.md) has the times.
