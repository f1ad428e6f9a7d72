# Liars who are most of a region can make themselves its only relays

- Ids: N32, K38
- Status: open
- Found by: a model developer, in the simulator
- Test: [`BoundsUnderFaultsTest.norDoTheyIfTheyAreMostOfOneRegion`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: users of a region in which half or more of the validators lie, in networks of 12 or more
- Meanwhile: send to another region, as the clients do; remove the liars from the committee

**How it shows.** In the simulator, with 40 validators and three seeds each, liars report that only they are present, and relay nothing:

| The liars | Median wait of the region's users | Longest |
|---|---|---|
| 12, spread over all regions | 0.5 to 0.6 s | 1.0 s |
| Five in each of two regions of ten | 0.6 to 1.1 s | 3.1 s |
| Seven of a region's ten | 1.9 to 2.3 s | 8.0 s |

**Cause.** The leader takes any member's word for who is present in its region, and draws the relays from those. Only relays report, so once both are liars no one names the rest again. An [objection](leader-leaves-out-a-lane.md) changes the leader, and the liars do the same to the next.

**Tried, and not kept.** A validator that was left off the list claimed its place from the leader. That kept the honest listed, and the last row's median fell to 0.9 to 1.6 s, but its longest wait was still 6.3 s and the second row gained nothing.
Liars can always get listed, by voting, and with seven of ten both relays are liars for half of all ballots. A fix must let a region get cuts and certificates without its own relays.

**Tried next, and not kept.** A validator that learned from an answer that it had missed four finalizations asked that peer, in a new frame, to pass it every cut and certificate for 10 s. In runs of 22 s with three seeds, in which the liars report to each new leader:

| The liars | Median wait, before | With that | Longest, before | With that |
|---|---|---|---|---|
| Seven of a region's ten | 1.8 to 2.4 s | 0.5 to 0.7 s | 6.1 to 10.1 s | 2.6 to 3.6 s |
| Five in each of two regions | 0.7 to 1.0 s | the same | 2.7 to 3.8 s | the same |

The victim notices only after 600 ms of silence, and then needs over a second to fetch what it missed, since it mostly asks those who are listed. Asking the feeding peer first, a lower threshold and sending more blocks left the longest at 2.1 to 3.5 s.
In the second row it never began. So it kept no bound, and added a frame. The gain in the median is real, and a fix could start from there: the feed must begin before the victim is behind.
