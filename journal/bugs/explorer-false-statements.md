# The explorer named false counterparties, and stated what it did not know

- Ids: the explorer's faults 1 to 6
- Status: fixed
- Found by: a model tester, in Chromium
- Test: [`explorer.test.ts`](../../network/api/src/test/browser/explorer.test.ts)

| It showed | Cause | Now |
|---|---|---|
| A carrier's pay "from" the consignee, and a bid "to" the rival | It named whichever purses moved the other way | It names them only if what the deployment itself paid accounts for all gains |
| "4 of 4" up when its own validator was down | No status was read as no one unlinked | Unknown |
| Nothing of an auction that closed unsold or expired | That receipt is in another name's history, or is a follow-up | It also reads the program's other names, and its follow-ups |
| 64 of 130 follow-ups, as if all | The API did not say | It says so, and lists the deployment's history |
| A late bidder's fault in place of the sale | It took the newest receipt | A call that has only its own fault to tell is passed over |
| "Stalled" at a restart; "knows no program" in a stall; links to program `000…` | It took its own state for the network's | Stalled takes two polls that are stale at one height. The rest say that it cannot tell, or link nothing |

A name's history in the API still has only the receipts that publish, import or emit. To add the one that retires it would change what a cut computes.
So the page finds an ending only while the validator has the name's first receipt, and otherwise shows the last that it has heard.
