# Plain code read large cells through a view, for no ticks

- Ids: `plain/view-reads-of-a-big-cell-stall-all`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceWorkTest.plainCodeIsChargedForTheCellsThatAViewReads`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java)

**Seen.** One loop over a view took every validator out of service.

**Cause.** The view counted its cells on a meter that was thrown away.

**Fix.** Under rules 7 those ticks go to the reader's meter. A service chooses the size of its cells, and no `try` catches `work-limit`. So the first time that they would use up an activation's limit, it keeps 262,144 ticks. Rules 6 keep the bug, since ticks are results.

**Cost.** Loops over such views take more cuts.
