# Clients never asked a `filling` archive for history

- Ids: `exchange5/filling-archive-is-never-asked`
- Status: fixed
- Found by: a model tester, with one flipped bit in the archive and another validator down
- Test: [`HistoryTest.anArchiveThatIsFillingGivesWhatItHas`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** The archive served old payments to `curl`, but `events --after 0` began after them, and `history` ended before them with `more: false`.

**Cause.** Both libraries read `/v1/status` before a page, and meant to accept `filling`. But a validator that is filling or catching up gives its status with a 503, which they took for a proxy's error page, and so for a validator that is down. The tests' mocks gave every status with a 200.

**Fix.** A status is read whatever its HTTP code, and counts as a sign of life. Its phase and height decide, as was meant. Any other 503 is still an error.

**What remains.** By the code, a validator that is filling withholds the last page of a history that goes back in time. If no other has that page, the read fails as `not-ready` until the filling ends. A follower reads forward, and gets those receipts.
