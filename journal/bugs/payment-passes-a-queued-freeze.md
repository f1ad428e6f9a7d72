# A draw on an asset can pass a queued freeze

- Ids: none
- Status: open
- Found by: a model developer, while [ordering the queue](../waiting-keeps-its-place.md)
- Test: [`EarmarksTest.aDrawStaysBehindAQueuedFreeze`](../../ledger/state/src/test/java/tollgate/state/EarmarksTest.java) is expected to fail
- Meanwhile: give a freezable asset's service no heavy method that strangers can call

**Seen.** A freeze was final, and waited behind a flood on the issuer's service. The holder then spent the asset elsewhere. With no queue that is refused as `frozen`.

**Cause.** A draw stands in no line of its asset's issuer.

**To try.** Have a draw on a freezable asset wait for the earlier calls in its issuer's line, as what an account signs waits for a change of its keys. Then any flood on the issuer stops all payments in its asset. To spare them, wait only for calls of methods that may freeze, by a caller that the method does not turn away. No attempt has been made yet.
