# Two development networks that started together could be given one port

- Ids: none
- Status: fixed
- Found by: a model developer, who ran the tests of real processes many times on a busy machine
- Test: [`LoopbackPortsTest`](../../tools/launch/src/test/java/tollgate/launch/LoopbackPortsTest.java)

**How it showed.** A validator of `RunbooksTest` exited with `Address already in use`.

**Cause.** `devnet up` picked free ports at random, and its validators bound them seconds later. Meanwhile another network could pick the same. The tests of `host` also checked only two of the four ports that they used.

**Fix.** All of a user's processes go round the range together, by a locked file in the temporary folder. The range now begins above 10080, from which browsers and Node.js refuse to fetch.
Earlier releases still pick at random, so `tools/upgrade` builds each with a range of its own, and `tools/handover` has a third.
The stations of `MeshTest` listen on a loopback address that only their process uses.

**Limit.** Another user's network, or any other program, can still take a port before it is bound. `devnet up` then reports it, and moves to other ports when it is run again.
