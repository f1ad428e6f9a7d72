# One false cursor made a follower deaf for good

- Ids: `users/cursor-index-out-of-range`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.aCursorThatNoValidatorTakesIsAFalseAnswer`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.oneLiarDoesNotKeepAQuietFollowerInThePast`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a cursor that no validator takes"

**How it showed.** A liar ended one quiet page at the cursor `H.9999999999`. The follower took it, and every validator then refused it as a bad request.

**Cause.** The clients read an index of ten digits, and validators only one below 2^31. Of two quiet pages the lower cursor is taken, with no third asked.

**Fix.** Such a cursor is a false answer. By the same rule a liar could keep a quiet follower's cursor where it was, until the others had pruned it. So two quiet pages that are over 200 heights apart now bring a third.
