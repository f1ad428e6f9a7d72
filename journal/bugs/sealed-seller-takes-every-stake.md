# The seller of the sealed service could leave no time to reveal, and take every stake

- Ids: `sealed-seller-takes-every-stake`
- Status: fixed
- Found by: a model tester, robbing the examples, before any release had it
- Test: [`sealed-auction.scenario`](../../examples/services/sealed-auction.scenario), "there is always a minute to reveal"

**Seen.** With `closeAt` a millisecond after `revealAt`, no bid could be revealed, and all stakes went to the seller.

**Cause.** [Forfeits](sealed-auction-seller-picks-the-price.md) were added without [the plain example's guard](sealed-no-reveal-window.md).

**Fix.** The auction ends no sooner than a minute after `revealAt`.

**Cost.** No auction is quicker than that.

The script `contracts/sealed-auction-seller-picks-the-price` allows under a minute to reveal, so it now reads the balances before the auction ends, and its pass says nothing. A copy that waits passes too.
