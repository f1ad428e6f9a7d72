# A sealed auction that closed before its reveal took a tenth of every bid

- Ids: `inputs/sealed-no-reveal-window`
- Status: fixed
- Found by: a model tester
- Test: [`SealedAuctionTest.anAuctionWithNoTimeToOpenABidTakesNone`](../../tools/load/src/test/java/tollgate/load/examples/SealedAuctionTest.java)

**Cause.** The example never compared its two times, so a seller could leave no time to open a bid, and keep the forfeits.

**Fix.** It takes no bid unless there is a minute between them. Testing only their order would let a seller leave a millisecond.

**The other examples.** None has a forfeit. With any times, what is not paid for a won lot or a confirmed delivery goes home.
