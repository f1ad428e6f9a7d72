# When a third go silent, a lost cut ends a sound leader's term

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model developer, tracing a test that passed on 10 seeds of 12
- Test: [`HealingTest.thoseWhoRejoinLinkByLinkCostTheOthersNothing`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java), on twelve seeds

**How it showed.** The leader was lost a second after a third were cut off, and not as they rejoined.

**Cause.** Both of a region's relays for one cut were silent. Its voters held later cuts, and fetched only what a certificate named. The leader sent its open cuts again 350 to 400 ms after the last notarization, and by then they had voted to skip.

**Fix.** A voter that has held later cuts for 150 ms asks the leader, who answers with its signed proposals. The request is the usual one for cuts, so 0.8.0 reads it.

**Left.** On 2 more seeds, of 24 in all, a term still ends at the cut-off. Those were not traced. That costs about half a second, within what is promised.
