# The seller of the shipped sealed auction picks the price

- Ids: `contracts/sealed-auction-seller-picks-the-price`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java), with `sealed-auction.scenario`

**Seen.** The seller sealed three bids, and revealed the one just under the winner's.

**Cause.** A stake that was never revealed went home.

**Fix.** It goes to the winner.

**What failed.** Stakes are public, so a bidder who staked just its bid told the seller what to seal. Now all stake ten times the reserve. Rounding stakes up would still have told a lower bound.

**Cost.** No bid is above that stake. A bidder who forgets to reveal loses its stake.
