# A heavy entry beside a long queue halted every validator

- Ids: `ledger/payout-behind-a-queue-halts-all`, `limits/long-queue-and-a-large-call-halt-all`
- Status: fixed
- Found by: two model testers, on real validators of 0.8.0
- Test: [`QueueAtItsLimitsTest.entriesThatOutweighWhatTheQueueLeavesOfACutRunLater`](../../ledger/state/src/test/java/tollgate/state/QueueAtItsLimitsTest.java), and [`ExtremeHistoriesTest`](../../ledger/state/src/test/java/tollgate/state/ExtremeHistoriesTest.java)

**Seen.** The shipped payout, sent during a burst, threw `ArrayIndexOutOfBoundsException` in every validator. The cut was final, so each threw again at every start, while its log said that it was safe to start again.

**Cause.** The queue's turn can leave a cut's new entries a weight of only 4. `Shares` counts weight by level in an array of that size, and capped a level only when it added a party's second entry. A first entry that outweighed the rest of the cut was past the array's end.

**Fix.** The level is capped where it indexes the array. Only cuts that threw change, so there is no gate.

**A wrong fix.** Both testers proposed capping the first weight where levels are added up. That also changes cuts that did not throw: a payer's heavy entry sorts after its light one in a lane only while its level is uncapped. So a mended validator would have forked from one of 0.8.0.
`aPayersLightEntryStillPassesItsHeavyOneInALane` holds that order.

**A halted network goes on.** Four validators of 0.8.0 were halted by the tester's script, and started with the mended build from their own folders. They took a transfer, and agreed on the state hash. That was one run.

The message of a halt now says to start once more, and that a second halt of the same kind needs a mended release and the folder as it is.
