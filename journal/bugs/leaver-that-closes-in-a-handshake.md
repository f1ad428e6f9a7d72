# An archive gave up on a leaver whose proxy closed in the TLS handshake

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`LeaverApiTest.aFailedHandshakeIsToldFromAnAddressWhereNothingRuns`](../../network/node/src/test/java/tollgate/node/LeaverApiTest.java)

**Seen** in that test. A server that closes with no alert, as some proxies do for an unknown name or cipher, counted as an address where nothing runs. An archive gives that up after ten minutes, and says `ready` without its history.

**Cause.** [The earlier fix](leaver-with-bad-certificate.md) looked for an `SSLException`, and a close, a reset or a timeout is none.

**Fix.** The transport reports every failure between connecting and the handshake's end as one.

**Cost.** A TCP proxy in front of an https leaver that has gone looks the same. An archive with a gap is then `filling` until ten minutes after that proxy is removed, or until its operator makes the file that the log names.
The earlier fix had rejected that wait. We take it for https, since the receipts cannot be replaced.
