# One `busy` from an archive ends a feed as `pruned`

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes behind proxies
- Test: [`InquiryTest`](../../clients/java/src/test/java/tollgate/client/InquiryTest.java), [`inquiry.test.ts`](../../clients/typescript/test/inquiry.test.ts)

**Seen.** A reader's network file was from before a handover. The archive sent true cuts, and then said `busy` when asked for handovers. Both clients failed as `pruned`.

**Cause.** For the sake of releases without that route, any error counted as "no handovers". So the archive seemed a liar, and was not waited for.

**Fix.** That special case is deleted. The error is the read's own.

**Cost.** None.
