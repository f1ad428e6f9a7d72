# A node could not reach an https source whose key is P-521 or Ed25519

- Ids: none
- Status: fixed
- Found by: a model tester, before the release of 0.7.0
- Test: [`ClientTlsTest`](../../tools/cli/src/test/java/tollgate/cli/network/ClientTlsTest.java)

**Seen.** A follower with such a source stayed `catching-up`, after a failed handshake. One of 0.6.0 became ready.

**Cause.** Another fix moved nodes to the client's transport. That took Netty's default provider, BoringSSL, which does not offer these signatures.

**Fix.** The transport uses the JDK's TLS.

**What failed.** The first test, in the API's module, passed without the fix: BoringSSL is not on that class path.

**Cost.** That may take the command line more CPU under load, which was not measured.
