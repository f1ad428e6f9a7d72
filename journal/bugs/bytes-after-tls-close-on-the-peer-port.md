# One connection to a peer port halted a validator

- Ids: `outside/bytes-after-tls-close-on-the-peer-port`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`MeshTest.theEndOfTlsIsTheEndOfItsSocket`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java)

**Seen.** A connection with a self-signed certificate sent `close_notify`, and then 190 MiB of junk. Validators ran out of memory at their next load, once six minutes later.

**Cause.** Netty kept every further byte, [as in the API](bytes-after-tls-close-kill-validators.md), and `Inbox` counts only decrypted ones. By its source, the allocator then kept the emptied chunks for large buffers alone.

**Fix.** A link closes when its TLS does, and its buffers are unpooled.

**Cost.** That of [unpooled buffers](pipelined-requests-pin-all-buffers.md).
