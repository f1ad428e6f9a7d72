# While one validator was paused, each page from the archive took 10 to 20 s

- Ids: `apps/paused-validator-throttles-archive`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`HistoryTest.theArchivesPagesDoNotWaitForAValidatorThatHasAlreadyFailed`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**Cause.** A page that rests on one archive's word waited for every open request to time out.

**Fix.** It waits only for validators that have not already failed, so the first page pays the timeout and the later ones do not.

**Not done.** To stop waiting as soon as a request is overdue would be quicker. But an archive that reads old files is often slow, and a liar could then take its place.
