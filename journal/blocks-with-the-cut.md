# Blocks that travel with their cut

**The problem.** On 300 real validators at the peak, a block took 44 to 79 ms longer than the wire to come back in a cut, where the wait for a cut explains 25. The counters said why. In 20 s each validator
fetched blocks 11 to 28 times, because a cut had overtaken them, and so was over 40 ms late with one vote in twenty. Spare bundlers stepped in 200 times a second. A quorum needs nine-tenths of three regions, so those stragglers set the round.
The two fed each other: after a fetch the leader attached that lane's blocks, a forwarder then already held them and passed nothing on, and its spare stepped in.

I had built the spares to cure stragglers, and the simulator had agreed. It does not have eight validators waiting for each other's cores.

**The choice.** While cuts are small, a block goes to the leader alone and reaches the others inside the proposal. A cut of the peak is 16 KB. Nothing can overtake it, nobody bundles, and signatures are verified forty at once, in full vectors.
Bundles remain for large blocks and heavy loads, where one relay could not send a whole cut to 74 peers in time, and for a leader in doubt. The spares are deleted.

60 validators on eight real machines, with the reference delays:

| | Before | After |
|---|---|---|
| Fetches in 25 s, for each validator | 4 to 24 | 0 |
| A block's way back in a cut, above the wire, ms | 50 to 71 | 36 to 46 |
| The checking thread, ms a second | 50 to 73 | 33 to 44 |

| What broke on the way | Why | Now |
|---|---|---|
| A declined term cost 1.3 s | Nobody passes on a block that it holds, and the bundler was often the old leader | A block is marked as unshared until it arrives in a bundle, and is passed on then, once |
| And still 1.0 s | The same for blocks that had come with a cut which then failed | Those are marked too |
| Fetches came back | Relays pass a cut to one another in case the leader shuns a region, and the bare copy overtook the full one | It takes up to 192 KiB of blocks along |

I first meant to resend a failed leader's blocks to the next one. That leader would then have sent a second's backlog to 299 peers, about 120 MB. So from a vote to skip until the next finalization, everything goes in bundles.

Not done: verifying a block's own signature only when its lane is to be blamed. It would save 4% of the CPU, but a lying leader could then use up a lane's numbers and its share of the door.
