# A validator that never answered pages made proofs of old history slow

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`PageTallyTest.aValidatorThatHangsIsWaitedForOnlyWhileLittleIsProved`](../../clients/java/src/test/java/tollgate/client/PageTallyTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** Beside such a validator, TypeScript read 153 old receipts in 45 s. Before [pages were proved](liar-passes-a-crowded-archive.md) it took 14 s.

**Cause.** A slow validator may be the true archive, so it was waited for: 10 s for the page, and 10 s more for the proof, for each second of reading.

**Fix.** A proved page of 100 heights does not wait for one that is overdue. A proof goes on for as long as its page took, up to 5 s.

**Cost.** Such a validator still adds 10 s to each page that few keep. Not to wait there would make the slower of two honest archives count as none.
