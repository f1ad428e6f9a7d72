# An even split takes 3 s or more to heal

- Ids: N30
- Status: not a bug
- Found by: a model developer, on real validators and in the simulator
- Test: [`HealingTest.anEvenSplitHasHealedHalfASecondAfterItsLastLink`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java), [`BoundsUnderFaultsTest.anEvenSplitHealsWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)

**How it showed.** About 3 s in the simulator, and 9 to 17 s if one side's doors had stayed open. Real runs of older releases took 4.3 to 5.8 s. A split is past the fault limit, so no bound is promised.

**What was searched.** A random half was cut off for 18 s, and the links came back at random over 3.5 s, as they did on 300 real validators. There were 40 seeds each for 4, 8 and 16 validators, and 12 for 40, at 100 deployments a second.
The first new receipt came 1.1 to 3.7 s after the healing began: never more than 0.3 s after the time by which all links are up. So the 3 s are the links'. When they all come back at once, it takes under 2 s.

The 9 to 17 s needed doors that stay open for the whole split, and real ones close after 5 s. Real runs were not repeated.
