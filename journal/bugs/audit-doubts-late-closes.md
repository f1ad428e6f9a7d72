# While cuts were full, the audit doubted the winners and refusals of plain auctions

- Ids: none
- Status: fixed
- Found by: a model developer, on real validators
- Test: [`LateClosesTest`](../../tools/load/src/test/java/tollgate/load/audit/LateClosesTest.java)

**How it shows.** Four networks with plain contracts broke `right-winner`: three after the floods of [`tools/surge`](../surges.md), and one after 27,500 a second with no flood. A fifth, without that entry's changes to the door, broke `refusal-justified`: a bid was refused as retired "without cause". Three overloads of services were clean.
To see it: `load --rate 1500 --seconds 26 --hostile 4000 --hostile-kinds long-run` on four warm validators of one core, and then `audit`. That gave 11 such refusals. Cold validators with the regions' delays gave none.

**Cause.** The audit took an auction for open until the receipt that prints "sold". But `retire()` withdraws the names at once, while the line beside it is a message, which waits for the run's next slice if this one is used up.
Each of the 11 came after a `running` receipt of the seller's close, which had paid the seller and emitted "won". "Sold" followed 16 to 25 cuts later, or up to 5.1 s. So the validators were right.

**Late bids.** In those two runs 2,731 bids ran in a cut after their auction's time or its seller's close. None won, and the receipts return every one's amount.

**Fix.** An auction ends with the first cut that is due, fires its timer, or accepts its seller's close. No bid of a later cut may win, and any may be refused.
The timer and the close are read from receipts, so the audit of one process's share knows them too. The same record now has no finding.

**A second reader found more.** An audit that began just after a stall or during a flood said "has not closed" of auctions whose timers were still queued, and "is open, and has moved" of those that had paid but not printed.
It now reads on for them, 5 s at a time, until a whole 5 s closes none. Nothing promises how late a timer may be, so one that is alone and later than that is still reported.
