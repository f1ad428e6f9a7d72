# The example exchange could be robbed, and could lock money

- Ids: none
- Status: fixed
- Found by: a model tester, and then a second model that read every method
- Test: [the exchange's scenarios](../../examples/exchange/README.md) and [`load-board.scenario`](../../examples/services/load-board.scenario), which [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java) runs

**Seen.** Every service proved, and its tests passed. We wrote 18 scenarios against the old sources, and all failed.

| Kind | Cases | Fix |
|---|---|---|
| A price or an asset that its loser had not agreed to | A factor took an invoice of 9,750 for 0, or for a coin of its own. The factor's pool bought from any carrier, so sham loads could empty it | `sell` returns the price, and the carrier's block counts it against an amount and an asset that the carrier names. The factor sets money aside for each carrier |
| An escrow with no way out | A trade that its shipper never confirmed, a dispute with no ruling, and an objection in `load-board.rho` | Each state has a due time, and one timer says who is paid then. The market holds no trades: it books them in the shipments |
| Membership that was checked only at the start | An expelled firm's asks, bids and tenders still matched. A party that became an arbiter ruled on its own load. On the load board, anyone could register, claim and wait for the timer | Both sides are checked when a deal is made, and an arbiter is no party. The board's dispatcher admits carriers |
| A deadline that no method tested | A late delivery counted, unless the shipper had withdrawn first | Each act needs `now() < due` |
| A freeze of the payer | A carrier could take a frozen shipper's load or bid. A freeze after delivery left the carrier unpaid, and the fee was lost | The pay becomes the service's own when a carrier is hired. Every payment goes through `send`, which keeps a row for each that fails |
| A promise with nothing behind it | The insurer took premiums and could pay no claim. It covered any value for anyone, and a load that was already disputed | A policy holds its cover, an adjuster assesses losses, and only a load under way is insured |

**Cause.** The prover shows that a call can be paid for and drops no money. It cannot know who should agree to what, and the tests had only honest parties.

**Rejected.**
- A cap on the discount, or a `least` argument of `sell`. The factor writes that service, so only the carrier's own block can protect the carrier.
- A deadline and a dispute of the market's own. That is the shipments' logic twice.
- Dropping expelled orders, and keeping the abort for an order that is too deep. The abort undoes the drops, so a page of dead orders would block a lane for good. The order now returns what it matched.

**What remains is trust that the README names.** If no arbiter rules, the shipper is refunded, as in `escrow.rho`. A shipper who does not dispute a false delivery pays for it. The operator chooses the arbiters, and can upgrade the shipments.

**Cost.** An order matches 8 others, where it matched 32, and a trade pays the shipments' fee. The other services in `examples/services` were read in the same way, and needed no change.
