# A service that ends early frees its label for other code

- Ids: `commands/K1-early-end-frees-the-label`, K1
- Status: fixed
- Found by: a model tester, [robbing ten contracts](../ten-contracts.md)
- Test: [`ServiceEndTest.noOtherCodeEverTakesTheLabelOfAServiceThatEndedEarly`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** A seller bought out his own auction, which ended it, and deployed other code under its label. A buyer who had read the first code called by name, and lost 5,000.

**Cause.** A label is its publisher's to give again. The command keeps nothing between two runs, and `call` took no id.

**Fix.** Under rules 7 the label stays taken, for services and plain names, until the end that signers were shown. After that time, and for a plain name that retires, only a pin tells old code from new.

**Cost.** Such labels can take a 64th of the capacity with no deposit. Past that, one unit of a service's deposit is held until its declared end, and comes back in one more follow-up. At first every label took that unit, which kept an emptied purse open for years, against the promise that a service that ends keeps nothing.

| Not built | Why |
|---|---|
| Keep every label with no deposit | Strangers could then fill the ledger for the price of fuel |
| Keep it for the ten minutes in which an end is remembered | A thief would wait |
| Have the command remember what it showed | Hidden state, which a second machine lacks |

**Wider in 0.8.0.** A model tester waited for the declared end, gave the label to other code, and took 5,000 from a call by label (`ServiceEndTest.norOfOneThatReachedItsEnd`). Under rules 8 the label is kept for good, and so are those that rules 7 still keep at the switch. Requiring `@ID` for a label that has been used again needs the same record, since something must remember the first use.

**Its cost.** The ledger grows by a record for each service that has ended. At the default capacity the first 16.7 million are free, and each later one keeps one unit of its deposit. A billion would fill the ledger. A busy market should keep its lots as rows of one service.
