# Waits passed 2 s once as a cut-off third rejoined, and once in a rolling upgrade

- Ids: N60, N61, K51
- Status: open, and unexplained
- Found by: a model developer, on real validators
- Test: [`HealingTest.leadersThatAreOnlyHalfLinkedCostNoWaitOverTwoSeconds`](../../network/consensus/src/test/java/tollgate/consensus/HealingTest.java). None is expected to fail, since the waits were not reproduced
- Exposed: networks under load, while many validators return
- Meanwhile: nothing is lost; clients wait or send again

On 300 validators at e92d225 a rejoining third gave a silence of 2.8 s and a p99 of 3.7 s. A rolling upgrade of four at f2934ca had a p99 of 2.4 s, at a load average of 65 to 76. Later runs of both were clean, and no logs were kept.

**What was searched,** in consensus's simulator with modelled CPU costs, at 100 deployments a second:

| Fault | Validators and seeds | Longest wait |
|---|---|---|
| A third, at random or with a whole region, rejoins link by link after 18 s | 13 with 100 seeds, 40 with 24 | 0.8 s |
| Each is restarted in turn, in either order of leaders | 4 with 200 seeds | 1.2 s |
| A third at a time, a second after the last are ready | 13 with 40 seeds | 2.8 s; the two that were traced were sent as the leader was killed |

The search found [two bugs](unfit-keeps-a-dead-leader.md), which are fixed. Neither explains the runs above.

**What is left.** If a term ends while a third is rejoining, the next can fall to those who have only some of their links. A trace showed that no one waits for them: each declines within about 100 ms, and costs one round of votes, 150 ms on average.
So this is the cost of [leaders in a row](leaders-in-a-row.md), and has that bug's fix or none: seven of them and the term's end take 1.4 to 1.6 s, and the first receipts 0.7 s more.
With the term ended on purpose, 1 seed of 150 had a wait over 2 s among 13. The test puts all who rejoin next in the order. That may be what happened on 300. The rolling upgrade's wait was not reproduced.

Another search, of 670 seeds under random faults on 4, 7 and 13 validators, found no stall. But testers found two ways in which a busy machine makes one: [slow syncs](slow-disk-outlasts-timeouts.md) and [copies behind a backlog](burst-on-thin-links.md). Both are fixed. With no logs, it cannot be shown that either was the cause.

**Since [stand-ins](../stand-ins.md)** that test passes. Over twelve seeds its longest wait fell from 2.3 to 2.9 s to 0.8 to 1.2 s, but for one seed at 3.0 s. The runs on real validators are still not explained.

**Why no test is expected to fail.** After [the later mends](../after-a-skip.md), seeds 1 to 30 of that test give 0.79 to 1.09 s. So no simulated cause is left, and the two real runs kept nothing from which to build another.

**The upgrade was repeated on three cores of its own,** from 0.6.0 to `843d09ab`: the witness with seed 5101, on four validators at 50 deployments a second. It was clean. The p99s were 413 to 721 ms, and 522 in the round that had given 2,191.
On the same cores [starved](saturated-cores-break-bounds.md), one restart gave 4,566. The rejoining third of 300 was not repeated.

Killing all at the switch stopped receipts for 23 s, against 34 s then. That is past the fault limit. By one validator's log, 3 s were the outage, 5 s its start and 5 s its wait to vote. After 2 s more it had replayed to the switch, and 4 s later it was ready.
