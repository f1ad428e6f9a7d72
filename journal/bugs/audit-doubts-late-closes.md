# After an overload or a valid flood, the audit says that plain auctions went to the wrong bid

- Ids: none
- Status: open
- Found by: a model developer, on real validators
- Test: none
- Exposed: audits of plain contracts while cuts are full
- Meanwhile: compare the time of the losing bid's first cut with the auction's end

**How it shows.** Four networks with plain contracts broke `right-winner`: three after the floods of [`tools/surge`](../surges.md), and one after 27,500 a second with no flood. A fifth, without that entry's changes to the door, broke `refusal-justified`: a bid was refused as retired "without cause". Three overloads of services were clean.

**The cause is not confirmed.** The audit takes an auction for open until the receipt that says "sold", but where cuts are full a close runs later than it is due. One finding was traced, from the record alone. The best bid lost, and its final receipt was of a cut 180 ms after the auction's end, so it was probably late.
A wrong result in the ledger has not been ruled out.
