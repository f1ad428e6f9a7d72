# While cuts are full, the audit doubts refusals of bids to plain auctions that are closing

- Ids: none
- Status: open
- Found by: a model developer, on real validators
- Test: none
- Exposed: audits of plain contracts while cuts are full
- Meanwhile: compare the refusal's height with that of the seller's close

**How it shows.** Four networks with plain contracts broke `right-winner`: three after the floods of [`tools/surge`](../surges.md), and one after 27,500 a second with no flood. A fifth, without that entry's changes to the door, broke `refusal-justified`: a bid was refused as retired "without cause". Three overloads of services were clean.

**Cause.** The audit took an auction for open until the receipt that says "sold", but where cuts are full a close runs later than it is due. So it wanted late bids to win.

**What is fixed.** An auction now ends with the first cut that is due, or that has its seller's close, and no bid of a later cut may win. One record of 1,732 auctions beside 4,000 long runs a second had 129 findings before, and 6 after. No test shows this yet.

**What is left.** Those six are all `refusal-justified`. Probably the auction had retired, and the receipt of its close came later. That is not confirmed.
To see it: `load --rate 1500 --seconds 26 --hostile 4000 --hostile-kinds long-run` on four validators of one core, and then `audit`.
