# A leader drops the requests of a region whose crew has failed

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model developer, tracing a test whose bound had been loosened
- Test: [`CrewsTest.aThirdThatPassNothingOnDelayFewBlocks`](../../network/consensus/src/test/java/tollgate/consensus/CrewsTest.java), on twelve seeds

**How it showed.** With a third passing nothing on, the p99 was 501 to 1,249 ms by the seed. The test had allowed 750, and then 1,200.

**Cause.** All of a far region ask the leader for the block at once. By then the cut is final there, so the block was read from the archive, which serves eight at a time and ignores the rest. Those waited 300 ms for each further try. We had blamed the distance.

**Fix.** The last eight final cuts are served from memory. The p99 is 503 to 644 ms, and the test allows 750 again.

Its bound on the number of requests stays on one seed. Another has 1,532, against 1,280.
