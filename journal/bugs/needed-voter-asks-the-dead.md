# After a third go silent, a needed voter asks them one by one

- Ids: none
- Status: fixed in 0.9.0
- Found by: a model developer, tracing a test that passed on 4 seeds of 12
- Test: [`ElectionTest.aStandInsFirstCutTakesWhatHasWaitedAndNeedsNoFetch`](../../network/consensus/src/test/java/tollgate/consensus/ElectionTest.java), on twelve seeds

**How it showed.** With a third silent and the leader among them, the next receipt took 1.1 to 3.1 s in the simulator, by the seed. The test allows 1.25.

**Cause.** The old leader's last cut was notarized, but a region whose relays had died lacked it. Every vote was needed. Each voter there asked one peer at a time, and lost 300 ms for each dead one: first for the cut, and then for its blocks. Once the stand-in itself asked five.
Then the stand-in's first cut named blocks whose crews had been drawn from the dead.

**Fix.** In a stall a small gap is asked of three other regions at once, every 100 ms. A new leader escorts its first blocks.

| The next receipt, in ms, over twelve seeds | |
|---|---|
| Three asked at each retry, stall or not | 1,097 to 1,352 |
| And the escort | 1,102 to 1,220, but up to 2,230 requests where a third pass no blocks on, against a limit of 1,280 |
| **Three asked only in a stall, and the escort** | 1,102 to 1,215 |

One seed still failed when its timing was drawn afresh: all three escorts of a region were one member, who held the block and so passed nothing on. They are now three different ones.
