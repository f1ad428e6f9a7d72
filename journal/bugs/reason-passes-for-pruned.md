# One validator's error could pass for `pruned` by its reason

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`HistoryTest.noReasonMakesOneLiarsErrorSayThatTheNewsIsPruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`work.test.ts`](../../clients/typescript/test/work.test.ts)

**How it showed.** With mock validators: the others were down, and a liar said `not-ready` or `internal` with the reason `maybe-pruned`. The read failed with that error, which `needsArchive`, and that ends a TypeScript stream.

**Cause.** A validator's own faults are passed on unconfirmed, and `needsArchive` looked at the reason of any code. [Another bug](liar-says-it-will-not-run.md) had the same form.

**Fix.** The reason counts only with `unknown`, the one code that validators give it.
