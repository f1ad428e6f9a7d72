# Validators that had left were witnesses again once one said `pruned`

- Ids: none
- Status: fixed
- Found by: a model developer, by reading
- Test: [`HandoverTest.norCanTheyBearOutAnAnswerOnceALiarCallsItPruned`](../../clients/java/src/test/java/tollgate/client/HandoverTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "those who have left bear out nothing"

**Cause.** One that has left may be the only archive, so its answer counted once any member had said `pruned`. That held for every read. So one liar and two former validators could agree on a false pin, state or page.

**Fix.** A former validator is never counted. Its receipts are merged into a page, and it may carry the page [over heights that members lack](../pages-from-several.md#where-others-have-pruned), as any archive may.
