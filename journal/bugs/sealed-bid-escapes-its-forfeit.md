# In the plain sealed auction, a bid that was opened during the close escaped its forfeit

- Ids: `plain-sealed-bid-escapes-its-forfeit`
- Status: fixed
- Found by: a model tester, robbing the examples
- Test: [`SealedAuctionTest.aBidThatIsOpenedAsTheAuctionClosesStillForfeits`](../../tools/load/src/test/java/tollgate/load/examples/SealedAuctionTest.java)

**Seen.** A bidder won with the lower of two bids, and got all of the higher back, less its fuel.

**Cause.** With 40,000 bids of one token it made its own last reveal so slow that [the deadline beat it](deadline-beats-endless-call.md). The reveal took the bid before the close's sweep came to it, and then waited for `leading`, which was gone.

**Fix.** A reveal takes the bid and `leading` in one join.

**Cost.** With those 40,000 bids the auction took 141 s to clear, and under 105 s before, in one run each on a busy machine. The tester's script gives up sooner, so we ran a copy that waits longer.
