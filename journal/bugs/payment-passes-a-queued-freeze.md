# A draw on an asset can pass a queued freeze

- Ids: none
- Status: fixed
- Found by: a model developer, while [ordering the queue](../waiting-keeps-its-place.md)
- Test: [`EarmarksTest.aDrawStaysBehindAQueuedFreeze`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.andBehindAQueuedThaw`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java), [`EarmarksTest.drawsFollowAnIssuerOnlyWhileItsOwnCallersWait`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java)

**Seen.** A freeze was final, and waited behind a flood on the issuer's service. The holder then spent the asset elsewhere. With no queue that is refused as `frozen`.

**Cause.** A draw stands in no line of its asset's issuer.

**Fix (rules 9).** A draw on a freezable asset joins its issuer's line, but only while calls that may reach the issuer stand in it. It is judged as frozen or not when it runs. Within one cut, a freeze holds for calls of a later time.

| Rejected, on paper | Why |
|---|---|
| Always joining the line | One queued draw anywhere would hold all payments in the asset, and each of those the next |
| Waiting without joining, as for a change of keys | Each step would take a cut, so steady calls to the issuer would keep a backlog for good |
| Waiting only for methods that may freeze | A stranger can call those too. And it needs the issuer's code when a cut has no time to load any |
| Waiting only if the call names the holder | It predicts, and misses a freeze that reads a table |

**Cost.** A flood on the issuer delays all payments in its asset. So doors now turn draws of assets away, as they do calls, before those can hold up a lane.

**Left.** A service that already holds the asset can move it until the freeze has run. A later freeze stops an earlier draw that waits in another line, as a revocation does.
