# A stranger with 900 HTTP connections halted a validator

- Ids: `outside/pipelined-requests-pin-all-buffers`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`StrangersTest.aPipelinedRequestPinsOnlyItsOwnBuffer`](../../network/api/src/test/java/tollgate/api/StrangersTest.java)

**Seen.** Each connection held 10 KB behind a waiting look-up. The validator counted 15 MiB, but ran out of its 192 MiB of direct memory.

**Cause.** A pooled Netty buffer pins its whole chunk of 512 KiB, and the limit counted only the buffer.

**Fix.** A node's sockets use unpooled buffers, for the API, its links and its own queries.

**Cost.** Each buffer is allocated afresh. The effect on speed was not measured.
