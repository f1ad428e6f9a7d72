# An archive gave up on a running leaver whose certificate it did not trust

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`BackfillTest.aLeaverWhoseHandshakeFailsIsWaitedForUntilTheOperatorForgoesTheGap`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`LeaverApiTest.aFailedHandshakeIsToldFromAnAddressWhereNothingRuns`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java)

**Cause.** A failed TLS handshake counted as silence, and was not logged. After ten minutes the successor said `ready` without the history, and the runbook then says to destroy the leaver's key.

**Fix.** An archive waits for as long as handshakes fail, and ten minutes more, and logs why.

**Cost.** If a stranger now has that address, an archive with a gap is `filling` until its operator makes the `forgone-` file that the log names.

**Rejected.** Waiting for any address that accepts a connection. A proxy does that long after its validator has gone.
