# A lying leader could leave out a few lanes, or leave one region behind, for its whole term

- Ids: N31
- Status: fixed
- Found by: a model developer, by reasoning and in the simulator
- Test: [`BoundsUnderFaultsTest.aLeaderCannotLeaveOutOneLaneForItsTerm`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BoundsUnderFaultsTest.norCanItPassOverMostOfALane`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`BoundsUnderFaultsTest.norCanItLeaveARegionBehind`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java), [`ObjectionsTest`](../../network/consensus/src/test/java/tollgate/consensus/ObjectionsTest.java)

**How it showed.** In the simulator, a door whose blocks the leader ignored gave no receipt in 10 s. Where the leader also listed only a silent liar as a region's relays, that region's users waited up to 13 s, and most were not served in 15 s.

**Cause.** It took over a third of the votes to end a term, and a voter minded only its own lane.

**Fix.** A validator whose own payloads wait 2 s under a leader that finalizes signs an [objection](../../network/consensus/README.md#leaders), and all vote to skip. It goes by the harm, so it does not matter how the leader did it.
The longest simulated wait is now about 3 s. The voting rules are as they were: a skip may be cast at any time.

No one can check an objection, so it is rationed. A member's first in a round of leaders counts at once, and later ones when the term is 20 s old. Whoever acts on one passes it to all. Without that, a liar could use its ration
on one voter after another, and with its accomplices' votes withheld unseat every leader.

**Rejected.** Voters could mind every block that they hold, and hand it to the leader first. But a lying lane can show the leader a junk block, which rightly has the lane held back, and show the voters a sound one.
It could also have 299 voters send the leader 704 KiB each. And a leader that takes one block in eight would pass that test.

**Cost.** A new frame, sent only under rules 5. A liar can end one honest term in each round after 1.5 s, and the others after 20 s, for a skip each. With a third lying, liars' own terms then come round up to five times as often.
A validator whose blocks are slow to leave it does the same in good faith. At first each member of a troubled region ended a term in turn, six in 12 s. Now those who were waiting when one objection was upheld count it as their own.
The next term can fall to one of the victims, so a leader that lacks over five final cuts passes its term on at once.

**Limits.** A second liar who picks on the same validator in one round holds it for 20 s. Until 0.7.0 a leader could also [hide behind full cuts](leader-censors-for-its-term.md).
