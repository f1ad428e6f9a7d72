# A stranger halted a validator by sending bytes after closing TLS

- Ids: `outside/bytes-after-tls-close-kill-validators`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`StrangersTest.theEndOfTlsIsTheEndOfItsSocket`](../../network/api/src/test/java/tollgate/api/StrangersTest.java)

**Seen.** 190 MiB of junk after `close_notify`, on some 16 sockets of the API, filled direct memory. Under load, five of six validators exited.

**Cause.** After `close_notify`, Netty keeps every byte and leaves closing to its user. `TlsMeter` counted whole records as gone.

**Fix.** The end of TLS closes the socket: in the API, on [the peer port](bytes-after-tls-close-on-the-peer-port.md), and in the Java client.

**Cost.** None known.
