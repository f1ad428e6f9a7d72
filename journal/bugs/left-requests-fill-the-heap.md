# Look-ups whose clients hung up ran a validator out of heap

- Ids: `api/left-requests-fill-the-heap`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`HttpServerTest.aRequestThatHasEndedKeepsNothingOfItsHead`](../../network/api/src/test/java/tollgate/api/http/HttpServerTest.java)

**Seen.** Under 4,000 abandoned look-ups, each with 1,600 tiny headers, ended a validator of 1 GiB in about 35 s.

**Cause.** Such a head takes 180 KB once parsed. It stopped counting when its client left, but the queue of dear questions still held its exchange.

**Fix.** An exchange forgets its head and parameters when it ends or becomes a stream, whichever queue holds it.

**Cost.** None known.
