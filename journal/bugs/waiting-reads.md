# Reads that wait fill the heap, and shut out other readers

- Ids: `guards/waiting-reads-out-of-memory`, `guards/abandoned-min-height-blocks-reads`
- Status: fixed
- Found by: a model tester
- Test: [`ReservationTest.aBodyCountsForAsLongAsItsRequestWaits`](../../network/api/src/test/java/tollgate/api/http/ReservationTest.java), [`HeavyRequestsTest.readsThatWaitForAFarHeightShutNoOneOut`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java)

**How it showed.** 1,200 reads of a nested name with a far `minHeight` took 600 MB. 1,100 abandoned ones made every other read `busy` for 5 s.

**Cause.** A body left the books when its route took it, and was decoded, to 37 times its size, before the read waited. A read kept one of the validator's 1,024 places whether or not its client was there.

**Fix.** A body counts until its request ends. A read waits for its height and its turn in the API, as bytes. Only then is it decoded, with its heap booked, and given a place. Once its client has left, its query does not run and its result is not kept. The same goes for a search of history.

**Cost.** About 375 waiting bodies of 64 KB fill the 24 MiB, and the oldest then gets `busy`.
