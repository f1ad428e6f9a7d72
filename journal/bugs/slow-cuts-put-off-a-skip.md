# A censor whose cuts are very slow takes over 5 s to replace

- Ids: none
- Status: open
- Found by: a model developer, in the simulator and on four real validators
- Test: [`BrakeTest.evenIfEachCutTakesNearlyASecond`](../../network/consensus/src/test/java/tollgate/consensus/BrakeTest.java) is expected to fail. `andWithinFiveSeconds` passes on twelve seeds
- Exposed: validators on which a liar's cut takes nearly a second, for a cost that voters cannot count
- Meanwhile: wait; give validators spare cores

**How it showed.** Such a leader [was replaced](brake-shields-a-lying-leader.md), but after 5.4 to 7.5 s in the simulator. A real liar that keeps within what voters allow lasted 8.4 to 17.5 s.

**Causes that were mended.**

- A cut counted against its leader only once it was final. It now counts when it comes within reach of our votes, even under the brake, and a block that it names stops waiting.
- While cuts lacked room, the wait began only when final cuts had covered the lane's share, and then counted half. The brake lets cuts through in bursts, so that took three of them. Now the wait comes first, and then the share, which one burst can show.
- A short core stretched the wait up to four times, and the leader decides that. It now adds only what the slower pace does.

| Simulated seconds until it is replaced, by the time that a cut takes | 400 ms | 630 ms | 900 ms |
|---|---|---|---|
| Before, one seed | 7.5 | 5.4 | 7.3 |
| Cuts judged when made, but only at each finalization. One seed | 7.0 | under 5 | 6.4 |
| And the wait before the share. Twelve moments of the brake's cycle, or three for the last | 1.8 to 7.7 | 1.9 to 4.0 | 5.6 to 6.1 |
| **And judged under the brake too** | 1.8 to 2.9 | 1.9 to 4.0 | 6.1 to 9.2 |

**Left.** The brake stays on for as long as about ten such cuts take, and an honest leader makes none meanwhile. So a censor that does the same cannot be told from one until it ends. To bound that, the brake would have to let small cuts through.
