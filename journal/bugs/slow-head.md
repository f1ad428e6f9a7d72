# A slow head is not dropped after 20 s, and `HEAD` on a stream never ends

- Ids: `guards/slow-head-outlasts-20-s`, the lead on `HEAD`
- Status: fixed
- Found by: a model tester
- Test: [`ReservationTest.aRequestsTimeRunsFromItsFirstByte`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`HeavyRequestsTest.theHeadOfAStreamEnds`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java)

**Cause.** A connection counted as idle until its head was whole. `HEAD` began an endless response with its body left out.

**Fix.** A request's time runs from its first byte. `HEAD` on a stream gets the headers, and ends.

**What failed.** Slow requests were first answered with `busy`, like connections that are dropped for room. The promise is that they are dropped, so they get no answer.
