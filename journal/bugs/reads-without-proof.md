# A contract's state, a dry run and a purse's holdings were one validator's word

- Ids: N20
- Status: fixed
- Found by: a model reviewer, by reading
- Test: [`OneValidatorsWordTest.aContractsStateIsNotOneValidatorsToChoose`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

One lying validator could give a false page of state, dry run, list of holdings or toll.

**Fix.** Both libraries and the command take such an answer only from two or three validators alike. Each answers for its own height, so the height is left out of the comparison.
A busy contract's state differs at every height, so when answers differ the client asks several at once, again and again, and remembers who said what.

**Cost.** Two or three times the reads, and more while the answer changes with every cut. It is still no proof: three liars that a client picked at random can deceive it.

**What failed.** This was first left open, on the guess that validators at different heights would never agree.
