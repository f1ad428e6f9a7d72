# A service that ends early frees its label for other code

- Ids: none
- Status: open
- Found by: a model tester, [robbing ten contracts](../ten-contracts.md)
- Test: [`ServiceEndTest.noOtherCodeTakesALabelBeforeItsDeclaredEnd`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)
- Exposed: whoever reads a service that can end, and later looks its name up again to call it
- Meanwhile: `tollgate call PUBLISHER@ID`, as `tollgate name` prints it. A signed call, an import and a client's service object are pinned already

**Seen.** A seller bought out his own auction, which ended it, and deployed other code under its label. A buyer who had read the first code called by name, and lost 5,000.

**Cause.** A label is its publisher's to give again. The command keeps nothing between two runs, and `call` took no id.

**What is fixed.** `call` takes a pin, and `name` prints it for every service that can end. A call without one is still exposed.

| Not built | Why |
|---|---|
| Keep the label taken until the declared latest end | It is the whole fix, but each early end would leave a record and a deposit, maybe for decades. That changes what the ledger keeps and what the audit expects back, and was found too late to test for this release |
| Keep it for the ten minutes in which an end is remembered | A thief would wait |
| Have the command remember what it showed | Hidden state, which a second machine lacks |
