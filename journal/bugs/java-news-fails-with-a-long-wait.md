# Java's `news` fails with a wait of over a minute

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`HistoryTest.newsWaitsNoLongerThanValidatorsAllow`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java)

**Seen.** `client.news(subject, cursor, Long.MAX_VALUE)` failed, though there was news.

**Cause.** The wait went unchecked to validators, which refuse over 60 s, and into the client's deadlines, which overflowed. `receipt` did the same. TypeScript's client takes no wait from its caller.

**Fix.** `news` waits for a minute at most, and then gives an empty page. `receipt` refuses a longer wait and names the limit, since an early `unknown` could pass for the answer at the wait's end. Both refuse a negative one.

**Cost.** None: these calls all failed.
