# One failed status request makes a follower from `0.0` skip what a live validator keeps

- Ids: `break-clients6/lost-status-skips-archive`
- Status: fixed
- Found by: a model tester
- Test: [`HistoryTest.oneThatFailsToSayWhereItsHistoryBeginsIsAskedAgain`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), and its like in [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** One validator kept more than the others, but not the genesis. While it was paused now and then, 5 of 1,596 Java reads and 2 of 511 TypeScript reads began at the others' oldest height, with no error.

**Cause.** After `pruned`, a client asks for the validator's status to learn where its history begins. If that request failed, the validator counted as one that keeps nothing, and was not asked again.

**Fix.** The status's failure is the read's failure at that validator, so it is asked again like any other that is busy or slow. A first try in Java still failed the test: it read a `busy` answer as a status that does not decode, and so as a lie.

**Cost.** A validator whose status always fails after `pruned` holds such a reader up, as [a busy liar](busy-liar-hides-pruned.md) does. The tester's proxy does that, and the reads now fail or wait.
