# Liars who are most of a region can make themselves its only relays

- Ids: N32, K38
- Status: fixed
- Found by: a model developer, in the simulator
- Test: [`BoundsUnderFaultsTest.norDoTheyIfTheyAreMostOfOneRegion`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BypassTest`](../../network/consensus/src/test/java/tollgate/consensus/BypassTest.java)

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

**Fix.** The same idea, begun at the first sign and kept up (`Bypass`). A voter that must fetch one cut, or whom an answer moves on by two final views, asks two sponsors in other regions to pass it every cut and certificate. It renews that for 60 s, replaces one if it is left behind again, and asks them for missing blocks.
It does not matter whom the liars list, or what they withhold. The request is an `Ask` with a nonce of its own, which an older release merely answers. Voting is unchanged.

Forty validators, 22 s, three seeds:

| Liars of a region's ten | They list | Median wait, before | Now | Longest, before | Now |
|---|---|---|---|---|---|
| 5 | themselves | 0.6 to 1.4 s | 0.5 s | 4.7 to 8.6 s | 0.7 s |
| 7 | themselves | 1.0 to 1.7 | 0.6 | 4.3 to 6.2 | 0.7 to 0.8 |
| 7 | everyone | 0.5 to 0.9 | 0.5 | 2.5 to 3.6 | 0.7 to 0.9 |
| 9 | themselves | 0.9 to 1.0 | 0.6 | 3.2 to 4.5 | 0.7 to 0.9 |

A large block still goes to the region's bundler first, and round it after 600 ms. Its longest wait was 1.7 s.

**What went wrong on the way.** Where the leader also ignored the region, its victim now stayed just short of objecting, and waited 1 to 2 s for the whole term. `norCanItLeaveARegionBehind` found that.
So a sponsor also bundles small blocks once two have been lost in a term. Doing that for only 5 s failed too: each lapse cost 2 s.

**Cost.** For a minute after a fault, each validator that it touched receives two more copies of each cut and certificate, and sends about as many. A lying member can draw such copies from anyone, within its share of replies.
In `tools/forecast 160 833 8 1.5 standard FAULT 1`, with a third killed or silent, the p99 moved by 10 ms at most and the frames by 1%.
On 13 real validators at 100 a second, the witness's `cut-off-leaders`, `pause-leaders` and `wipe` were clean, with no silence over 1.2 s. Lying relays were tried only in the simulator.
