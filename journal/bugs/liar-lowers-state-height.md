# One liar set the height of a page of state below the least that was asked for

- Ids: `apps/liar-sets-state-height`
- Status: fixed
- Found by: a model tester, on a devnet with a proxy in front of one validator
- Test: [`OneValidatorsWordTest.norLowerItPastTheLeastThatWasAskedFor`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**Cause.** A page has the lowest height of those who agree on it, and that had no floor.

**Fix.** A page below `minHeight` is a false answer. Above it the height is still only a lower bound, so that a follower misses nothing; the first events from there may already be in the page.
Since [a later fix](liar-lowers-an-agreed-height.md), a liar cannot lower it past an honest validator's.
