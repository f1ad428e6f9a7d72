# Behind a proxy, one client's bad requests end the others' streams

- Ids: `one-clients-bad-requests-end-all-streams`
- Status: fixed in 0.9.0
- Found by: a model tester, on 0.8.0
- Test: [`MultiplexerTest.noNumberOfBadRequestsEndsAnotherStream`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java)

**Seen.** 201 requests with a control byte in a header ended 50 other streams on the same connection.

**Cause.** Netty's limits assume that a connection has one user. We had lifted only one.

| What ends a connection | Now |
|---|---|
| 200 resets sent in 30 s | Lifted. The bytes that cause them pay the budget |
| Three empty DATA frames in a row | Lifted, likewise |
| 10,000 control frames unsent | Lifted. Reading stops at 128 KiB unsent |
| Any frame for a stream whose head the codec refused | The codec checks no heads, and each stream checks its own |
| Many small CONTINUATION frames, or a head of over 128 KiB | Kept. The proxy frames each head itself, and is told that size |

**A wrong guess.** We took the first row for the whole cause. The test of ten kinds of misuse then showed the fourth, by which a single bad request ended the connection, if it had a body or was cancelled.
