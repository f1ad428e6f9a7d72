# One long head ends every stream of a shared connection

- Ids: K30, `api/K30-long-head-ends-shared-streams`
- Status: fixed
- Found by: a model tester
- Test: [`MultiplexerTest.aHeadOfSeveralFramesEndsNoOtherStream`](../../network/api/src/test/java/tollgate/api/http/MultiplexerTest.java), [`ProxiesTest`](../../network/api/src/test/java/tollgate/api/ProxiesTest.java)

**Seen.** A request with a cookie of 15 KB closed another stream on the same HTTP/2 connection. Behind a proxy that passes such a head on, one user could end 1,023 others' streams at will.

**Cause.** Netty gives up on a connection at a head that is a quarter over the announced limit, and we announced our own of 8 KiB.

**In 0.6.0** a follower decoded heads of up to 32 KiB, and refused one of over 8 KiB on its own stream.

Netty still ended the connection at a head well past 32 KiB: on 0.6.0, one cookie of 48,000 bytes ended 1,000 streams. And with no `apiProxies`, `ApiServer` took loopback for a proxy, so a local TCP relay let strangers past the limits on connections.

**Fix.** Only a listed address is spoken to in HTTP/2, so by default no streams share a connection. A follower decodes and announces heads of up to 128 KiB. A listed proxy that breaks the announced limit still loses its connection, as HTTP/2 allows.

**Cost.** Operators with a local proxy must list it. A proxy's socket counts as 320 KiB, and not 192. `MultiplexerTest`'s ceiling grew by just that difference.
