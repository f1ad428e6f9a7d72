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
So the page finds an ending only while the validator has the receipt that last published the name, and otherwise says that it cannot tell.

## Found in 0.5.0

Each of these took part of the evidence for all of it.

| It showed | Cause | Now |
|---|---|---|
| The earlier "sold" for a relisted lot, and no ending after any pruning | It looked for the label's first receipt ever | It walks back to the last deployment that published the label, and counts only receipts since |
| A real auction as a misspelling, after 26 refused bids | It judged by one page | It says "ever" only after a whole, unpruned history, and otherwise how far it looked |
| No source or ending ten minutes later | The validator forgot the program | The validator keeps it with its receipts |
| "Put there by" a rival's losing bid | A holding named the run that last wrote its term | It names the deployment that the tokens were debited for. A network still under rules 3 gives the old answer |
| "Never a new one" for an expired payment | It gave half of the command's advice | It gives all of it |
