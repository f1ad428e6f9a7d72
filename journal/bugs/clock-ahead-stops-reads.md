# A clock that was 40 s ahead stopped histories, names and dry runs

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead
- Test: [`HistoryTest.aClockThatIsAheadStopsNoRead`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`HistoryTest.anOldCheckpointNeedsAQuorumsWord`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java); [`liars.test.ts`](../../clients/typescript/test/liars.test.ts), "a clock that is ahead"

**How it showed.** They failed after the timeout, with "the latest checkpoint is old". Release 0.4.0 needed a right clock only for balances.

**Cause.** These reads count witnesses, who must be today's committee. The client made sure of that by a checkpoint that was fresh by its own clock.

**Fix.** If the checkpoint seems old, a quorum of the newest committee that the client knows must say that they are current, and show no handover. One honest validator among them would show it.

**What still needs the clock.** `expired`, since it invites a second payment. A committee that has been wholly replaced can show true old checkpoints, and no client can tell that from a clock that is ahead.
With such a clock the fate stays `unknown`. For reads we take the quorum's word, which is more than the one validator's that 0.4.0 took.
