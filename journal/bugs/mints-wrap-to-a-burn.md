# Timers that mint over 2^63 in one cut are said to have burnt

- Ids: `kernel/receipt-calls-a-mint-a-burn`
- Status: fixed
- Found by: a model tester
- Test: [`BooksAddUpTest.timersThatOnlyMintBurnNothing`](../../ledger/state/src/test/java/tollgate/state/BooksAddUpTest.java)

**Seen.** Three timers of one deployment minted 4 × 10^18 each, while another's burnt it. Their receipt said that they had burnt 6.4 × 10^18.

**Cause.** `AssetFlows` adds a deployment's mints in a `long`, which wraps. The mint that cannot be shown must abort.

**Fix.** Under rules 7 a mint fails if the supply, with all that the cut's transactions have burnt, would pass 63 bits. That bounds every receipt's mints and burns. A limit for each deployment would have made burns fail too, which sources do not expect.

**Cost.** Such a mint takes its `else`, as one past the supply's limit does.
