# The Java client took a 1xx response for the answer

- Ids: `clients/interim-response`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`EndpointTest.anInterimResponseIsNotTheAnswer`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java)

**Seen.** Behind a proxy that sent `103 Early Hints`, `tollgate balance` said that no validator answers.

**Cause.** `Link` ended a call at any response.

**Fix.** It reads past interim responses, which count against [the limit on padding](liars-trailers-exhaust-the-heap.md).

**Cost.** None known.
