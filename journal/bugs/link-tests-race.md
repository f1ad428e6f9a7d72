# Two tests of a node's links could fail now and then

- Ids: none
- Status: fixed
- Found by: a model developer, who read the tests of real sockets and repeated them on a busy machine
- Test: [`MeshTest`](../../network/node/src/test/java/tollgate/node/link/MeshTest.java), `aLinkOutlivesAHandoverAndNoFrameCrosses`

**How it showed.** That test waited in vain for its link in 1 of 608 runs.

**Cause.** The test was wrong. Both stations dialed, and it began the handover at the first link. If the dials had crossed, the two could keep different links. Validators then dial again, but the test gives them no address to dial.

**Fix.** Only one side dials. A station is also awaited until it has closed, so that its port is free for its successor.

**By reading alone.** `HandoverQueryTest` failed if a cold JVM took 1.5 s to connect. It now asks until it has connected.
