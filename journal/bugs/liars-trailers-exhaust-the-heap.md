# One liar's HTTP trailers ran followers and validators out of heap

- Ids: `outside/liars-trailers-exhaust-the-heap`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`HandoverQueryTest.anAnswerOfEndlessPaddingIsCutOff`](../../network/node/src/test/java/tollgate/node/HandoverQueryTest.java), [`ArchitectureTest.aNodeAsksOnlyThroughTheClientsTransport`](../../tools/architecture/src/test/java/tollgate/architecture/ArchitectureTest.java)

**Seen.** A member's API answered with endless trailer lines. A follower exited, and so did all three honest validators within 11 s of a partition, in which they ask members for handovers.

**Cause.** `ApiQuery` bounded only the body. The JDK's `HttpURLConnection` keeps every trailer.

**Fix.** A node asks through the Java client's transport, which counts bytes at the socket. What is not body may take 256 KiB, and as much again as the body.

**Cost.** An error's body has at most 256 KiB. Nodes ignore the JVM's HTTP proxy settings, and the node depends on the client's module.
