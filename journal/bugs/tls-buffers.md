# TLS buffers lie outside the API's limits, and use up direct memory

- Ids: `guards/tls-slow-readers-exhaust-direct-memory`, N48
- Status: fixed
- Found by: a model tester
- Test: [`ReservationTest.halfSentTlsRecordsCountAndADroppedConnectionClosesAtOnce`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java)

**How it showed.** 100 clients that did not read used all 192 MiB of direct memory, which the links to peers share. 8,000 half-sent records took 135 MiB.

**Cause.** Closing a TLS connection waits 3 s for what is unsent, though the books had let it go. Nothing counted what the engine holds.

**Fix.** A dropped connection is closed below TLS. A handshake or a record that is unfinished counts 36 KiB, and has the 20 s of a request. [Large answers](large-answers.md) are encrypted a piece at a time.

**Cost.** About 680 unfinished records or handshakes fill the 24 MiB.
