# A purse's list of holdings could leave places out in silence

- Ids: N18
- Status: fixed
- Found by: a model reviewer, by reading
- Test: [`HoldingsTest`](../../clients/java/src/test/java/tollgate/client/HoldingsTest.java)

A validator looks for a purse's tokens only in the last 64 deployments that they went to, and lists at most 100 places. The total is exact.

**Fix.** `tollgate balance` and Java's `Holdings.unlisted` say how many tokens are held in places that are not listed, as the explorer already did. To list them all would take an index that the ledger does not keep.
