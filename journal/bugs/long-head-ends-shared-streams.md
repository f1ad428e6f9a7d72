# One long head ends every stream of a shared connection

- Ids: K30, `api/K30-long-head-ends-shared-streams`
- Status: open
- Found by: a model tester
- Test: [`MultiplexerTest.aHeadOfSeveralFramesEndsNoOtherStream`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java)

**Seen.** A request with a cookie of 15 KB closed another stream on the same HTTP/2 connection. Behind a proxy that passes such a head on, one user could end 1,023 others' streams at will.

**Cause.** Netty gives up on a connection at a head that is a quarter over the announced limit, and we announced our own of 8 KiB.

**Fix, in part.** A follower decodes heads of up to 32 KiB, and refuses one of over 8 KiB on its own stream.

**What is left.** Netty still ends the connection at a head well past 32 KiB: on 0.6.0, one cookie of 48,000 bytes ended 1,000 streams. And with no `apiProxies`, `ApiServer` takes loopback for a proxy, so a local TCP relay lets strangers past the limits on connections.
