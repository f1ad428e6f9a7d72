# One lying source kept a follower stale

- Ids: `outside/liars-slow-answer-stops-a-follower`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`HandoverQueryTest.anAnswerOfEndlessPaddingIsCutOff`](../../network/node/src/test/java/tollgate/node/HandoverQueryTest.java), [`ArchitectureTest.aNodeAsksOnlyThroughTheClientsTransport`](../../tools/architecture/src/test/java/tollgate/architecture/ArchitectureTest.java)

**Seen.** A source sent a trailer line that never ended. A follower on one core spun, and was still `stale` after 70 s, beside honest sources.

**Cause.** The JDK scanned the whole line again for each 32 bytes, so its read never waited. That virtual thread kept the only carrier, which other requests and the timeout needed too.

**Fix.** As for [endless trailers](liars-trailers-exhaust-the-heap.md), a node asks through the Java client's transport. It bounds each answer's bytes and time, with no interrupt.

**Cost.** Nothing beyond that fix's.
