# Crews: no single member on a block's way

**The problem.** Under load a block went to its region's bundler, and on to one forwarder in each region. A cut waits for all its blocks, so it waited for about ten single members in each region. In simulation, 99 of 300 who voted but passed on no blocks made the network collapse. That is within the fault limit.

**The choice.** A lane sends each block straight to a crew in every region. The first member bundles and forwards. Each later one waits a turn longer, and forwards only what it has not been sent. Bundlers, their batches and held bundles are deleted.

The figures are from a model that runs the real consensus on 300 machines of two uneven cores, with stolen time and a collector's pauses, at 10,000 a second. Execution is only a cost, and the doors are those of 0.7.0 with a stand-in for the new brake.
Each is one run of 4 to 6 s, so differences under 40 ms mean little. Waits are p50/p99 in ms. **None of them was measured on real machines.**

| | No fault | 99 pass on nothing | 99 write only to their crews and the leader | 99 lanes write only to the leader's region |
|---|---|---|---|---|
| Bundlers | 705/975 | collapses: 61% have no receipt | | 874/1,813 |
| Crews of five by lot, turns of 15 ms | 628/866 | 657/1,282 | | |
| The same, turns of 25 ms | 621/857 | 718/1,323 | 903/1,347 | 767/2,309 |
| **As built:** turns of 20 ms, the first place in turn, seven in the leader's region | **620/862** | **690/1,057** | **906/1,257** | **759/1,097** |
| Turns of 25 ms, and checks on the first member | | | 2,067/3,354, and a term lost | |
| With those checks, escorts that begin at 1 s and grow | | 835/1,583 | | 1,484/4,702, and three terms lost |

With no fault, a vote waits 9 ms for its cut's blocks, where it waited 39. A validator receives 5.3 MB a second in 850 frames, where it received 6.4 MB in 650, at the same CPU. About one bundle in five is sent by a later member.

| Detail | Why |
|---|---|
| Five, and not the three first proposed | With a third silent, one crew of three in 27 fails, and there are about 300 crews a second. The same model had given three 955/over 2,500 |
| Seven in the leader's region | Voters can fetch a block that a cut names. One that misses the leader waits 600 ms for its lane to resend it. |
| The first place goes round in turn | By lot, the busiest member of 20 sent as much as if it had served one region alone |
| At least two for a large block, and no more than 96 KiB to a region beyond that | Each member costs the lane a copy |
| A crew passes on only what is new to it | A liar's lane can then make a member forward each block once at most. If the first member held the block already, the second steps in |

**What failed.** I expected both lies to need new answers, and built two. Both made things worse, and are left out.

- *Checks.* A member that stood down asked two neighbours whether they had the blocks, and sent them if not. Only 14% of the bytes then went with cuts, and not 83%.
- *Growing escorts.* A lane's blocks went with cuts for 1 s after many had asked for them, and eight times longer at each relapse, in place of a flat 3 s.

My reading, which I did not prove: each leaves more cuts whose blocks a whole region fetches from the leader, one reply for each voter. That is what a leader cannot afford, and sending blocks with cuts is cheap beside it. So the old rule for attaching stays.

**The tail.** On 128 validators with a third silent, six seeds gave a p90 of 472 to 601 and a p99 of 553 to 1,111. Bundlers gave 1,222 and 1,619 in one. Nearly all of the longest waits were in asia, which is farthest from the leader that a failed crew's region must ask.
`CrewsTest` first held the p99 to 750, on the word of one lucky run. It now holds the p90 to that, and the p99 to 1,200.

A second seed draws other machines:

| | No fault | Packets of 1,500 bytes, with TCP's window | 99 pass on nothing |
|---|---|---|---|
| Bundlers | 1,384/5,288, and two terms lost | 1,285/4,439 | not run |
| Crews | 685/945 | 778/1,166 | 825/1,178 |

**On 300 real validators** of two cores at 10,000 a second, with no fault, one run just before crews and one just after. Other changes came between them, and the hosts were noisy in both. These are medians over validators, in three spans of 20 s:

| | Before | After |
|---|---|---|
| From a block to its cut, ms | 300 to 375 | 223 to 248 |
| From a block to its finality, ms | 681 to 767 | 519 to 529 |
| Fetches of blocks in 20 s | 82 to 92 | 6 to 10 |

Crews did nothing for the kill of 99 that followed. Every survivor was then needed, and no receipt came for 19 s, while one on a starved host fetched a snapshot.

**Beside 0.7.0.** Its bundlers' frames are still served, and one of its validators serves in a crew only in the first place. Twelve real validators on one machine, six of each release, carried large blocks both ways with a clean audit.

A block every 50 ms, and not 100, gave 613/863 against 628/866, for 40% more blocks. It was left alone.

**Bandwidth.** With 310 bytes a deployment, a validator receives and sends about 45 Mbit/s at 10,000 a second, and up to twice that among liars. Its own users' deployments leave in 22 copies, or 8 in large blocks, where they left in one. So a door that takes a twentieth of that load sends 27 Mbit/s more, and one that took it all would send 200.

**Still to try.** Blocks that many ask for [now travel apart from cuts](forecast-on-real-machines.md). Small blocks still go with their cuts, through two relays in each region.
