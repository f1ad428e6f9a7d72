# An even split takes 3 s or more to heal

- Ids: N30
- Status: open
- Found by: a model developer, on real validators and in the simulator
- Test: none yet
- Exposed: networks that were split in half
- Meanwhile: wait

**How it showed.** About 3 s in the simulator, and 9 to 17 s if one side's doors had stayed open. Real runs of older releases took 4.3 to 5.8 s. A split is past the fault limit, so no bound is promised.

**Cause.** Each new leader fails until most links are up again, and what was admitted must be worked off. With links that all come back at once, 16 simulated validators heal in under 2 s (`BoundsUnderFaultsTest.anEvenSplitHealsWithinTwoSeconds`).
