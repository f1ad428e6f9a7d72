# Liars who are most of a region can make themselves its only relays

- Ids: N32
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
