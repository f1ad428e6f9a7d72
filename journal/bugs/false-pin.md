# One validator's false pin bound a call to code that was not yet on the ledger

- Ids: `commands/x13-false-pin`, X13
- Status: fixed
- Found by: a model tester
- Test: [`OneValidatorsWordTest.aPinIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

A liar named the id of an auction that its seller had signed and not yet sent. The bid waited for it, and it took the bid.

**Cause.** The pin came from the first validator that answered.

**Fix.** Over a third of the committee must give the same pin, type and code. A receipt alone would not do, since that of a contract which is hours old has been pruned.
With `--validator`, which allows only one, the pinned deployment must have a certified receipt. `tollgate name` asks over a third too.

**Cost.** 100 small requests on 300 validators. With `--validator`, an old contract needs an archive, or `PUBLISHER@ID`.
