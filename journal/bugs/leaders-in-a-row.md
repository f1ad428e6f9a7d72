# Lying leaders in a row add up, past the 5 s in which finality should resume

- Ids: N24, N33, K36
- Status: open
- Found by: a model developer, on real validators and in the simulator
- Test: [`BoundsUnderFaultsTest.soDoThirteen`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) is expected to fail, with a silence of about 8 s. These pass: `soDoSevenOfThem`, [`LeadersInARowTest`](../../network/consensus/src/test/java/tollgate/consensus/LeadersInARowTest.java), [`BoundsUnderFaultsTest.liarsWhoLeadInARowCostFiveSecondsInAll`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BoundsUnderFaultsTest.aLiarGainsNoTimeByThoseWhoLedBeforeIt`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: networks in which over four liars are next in the order of leaders
- Meanwhile: wait; remove liars from the committee

**Silent leaders are mended:** [a stand-in is elected](../stand-ins.md), and any run of them costs one timeout. What follows is the bug as it was found. It still holds for liars who answer the roll call.

**How it shows.** Two liars in a row made a silence of 4.7 s on real validators of 0.4.0. Thirty-three silent leaders of 100 cost 6.0 s in the simulator.

**Cause.** The order of leaders is fixed, and a skip passes one term. So each costs a round of votes at least, and a liar also the time that it takes to see that it lies.

**What was mended.** Each failed term stretched the next one's timeouts, so the total grew with the square of their number. While skips are quick, timeouts now stop at 1.75 times until more terms have failed than there can be liars.
A censor's successor has 300 ms to take the blocks that wait, and voters skip at once where they used to withhold their votes. Each liar now adds about a second. The longest simulated silence, with the four regions' delays and one seed:

| A third lead in a row, and | 13 validators | 22 | 40 |
|---|---|---|---|
| take no blocks | 11.6 s, now 4.9 | 20.2, now 8.2 | 36.6, now 12.6 |
| send invalid cuts | 3.6, now 3.4 | 9.7, now 6.7 | 29.4, now 14.4 |
| answer, but send no cuts | 4.1, now 3.8 | 10.0, now 7.4 | 29.4, now 14.3 |
| are silent | 1.9, as before | 2.6 | 3.6 |

**Cost.** A network that needs longer timeouts though its votes are quick gets them only after a third of its leaders have failed.

**Neglect now adds up across terms.** Only a validator that had itself waited out one censor gave the next the short 300 ms. Those were often too few to end a term, so the second censor got the full 1.5 s again.
Now any block that has waited 1.5 s of finalizing counts, under whichever leaders. The longest silence, over four seeds:

| Censors in a row | Near each other | In four regions |
|---|---|---|
| 4 of 13 | 3.1 s, now 3.2 | 5.1, as before |
| 7 of 22 | 6.2, now 4.5 | 7.9, now 6.8 |
| 13 of 40 | 7.7, now 8.3 | 12.4, now 11.4 |

I did not find why one case lost. Each further censor costs 0.3 to 0.75 s: a first finalization, its 300 ms and a skip.
A lottery by each member's own signature would need no shared key. It was not built: it must be drawn a term ahead, so three liars would have led by then, and each draw still falls on a liar one time in three.

**Why 5 s cannot hold for all.** A deterministic protocol can be made to take one more round than there may be faults (Fischer and Lynch's bound). For 99 of 300 that is 100 rounds, and the widest journey takes 118 ms.
Leaders drawn by a common coin would only make long runs unlikely, and need a shared key that the committee does not have. A draw from the last cut's hash could be chosen by the last leader.

**Tried, for silent leaders.** A roll call of ten leaders gained nothing. With every validator an aggregator, the 6.0 s became 5.4. A roll call of forty, with skip votes sent straight to everyone, gave 5.45.
No routing can do much better: with every vote needed, each skip takes the widest journey, so 33 take 3.9 s, beside the first timeout and the first receipt.

**Not built then.** One skip could cover all the terms whose leaders have not answered, which would make the silent ones cost a constant. It changes the voting rules, the vote log's meaning and the fence's argument, and needs every peer to know it.
That risks safety, for faults that must be picked to match the order. Skip votes cast ahead for later terms are unsafe: a validator that loses its disk becomes ready before it reaches them.

**Weighed for 0.9.0: going back to the last leader that did well,** after two failed terms. A stand-in's election could do it. But liars who can choose their places in the order can serve one term well first, and an epoch's first terms have no such leader. It was not built.
