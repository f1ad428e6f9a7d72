# Waits passed 2 s once as a cut-off third rejoined, and once in a rolling upgrade

- Ids: N60, N61
- Status: open
- Found by: a model developer, on real validators
- Test: none yet
- Exposed: networks under load, while many validators return
- Meanwhile: nothing is lost; clients wait or send again

On 300 validators at e92d225 a rejoining third gave a silence of 2.8 s and a p99 of 3.7 s. ce431b7b probably mended that: later runs had no silence, and `HealingTest.thoseWhoRejoinLinkByLinkCostTheOthersNothing` passes. A p99 of 1.5 s on 13 was not explained.

A rolling upgrade at f2934ca had a p99 of 2.4 s. The next was clean.

Neither cause was shown, so both stay open. Nothing reproduces them, in the simulator or outside it.
