# After a refused stream, the next request's body was read as a request

- Ids: `record/request-after-refused-stream-misread`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`HttpServerTest.aBodyAfterARefusedStreamIsStillABody`](../../network/api/src/test/java/tollgate/api/http/HttpServerTest.java)

**Seen.** A stale node refused `…/events`, and kept the connection. A good transfer on it then got 400, and a body of `GET /v1/network …` got the network file.

**Cause.** A stream set a flag that replaced the parser later, to free its buffers. A refused one left the flag set, so the parser was replaced inside the next request.

**Fix.** The flag is gone. The parser is replaced as the stream begins, and the new one takes the unread bytes.

**Cost.** None known.
