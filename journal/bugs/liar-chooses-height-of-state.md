# A liar could choose the height of an agreed page of state

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`OneValidatorsWordTest.aLiarDoesNotRaiseTheHeightOfAPageOfState`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "nor is a contract's state"

**Cause.** Validators must agree on a page but for its height, and the client gave the one that it heard last. A program that reads the state and then follows events from that height would have skipped some.

**Fix.** It gives the lowest of the heights. A liar can still lower it, and the program then hears of events that the page already shows. That was [mended later](liar-lowers-an-agreed-height.md).
