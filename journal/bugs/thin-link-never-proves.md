# On a thin link to the only archive, old history was never read

- Ids: `break-clients4/thin-link-never-proves`
- Status: fixed
- Found by: a model tester, on four validators with no fault
- Test: [`HistoryTest.theOneArchiveIsAskedForFewerCutsOnceTheyDoNotComeInTime`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** At 1.5 Mbit/s neither library got one old receipt in a minute. It was a regression of [proving an archive's pages](liar-passes-a-crowded-archive.md).

**Cause.** Each proof asked for 1,000 cuts, which can be 2.5 MB, within a request's 10 s. After a time-out it asked for the same.

**Fix.** A client keeps, for each validator, how many cuts to ask for: 16 at first, twice as many after an answer within 3 s, and one after a time-out.

**Cost.** Where full cuts follow empty ones, a thin link can lose 10 s once. One cut must still come within 10 s.
