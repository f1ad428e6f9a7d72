# One long head ended every stream of a shared connection

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`MultiplexerTest`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java)

**Seen.** A request with a cookie of 15 KB closed another stream on the same HTTP/2 connection. Behind a proxy that passes such a head on, one user could end 1,023 others' streams at will.

**Cause.** Netty gives up on a connection at a head that is a quarter over the announced limit, and we announced our own of 8 KiB.

**Fix.** A follower decodes heads of up to 32 KiB, and refuses one of over 8 KiB on its own stream.
