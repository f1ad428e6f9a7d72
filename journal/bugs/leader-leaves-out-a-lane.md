# A lying leader can leave out a few lanes, or leave one region behind, for its whole term

- Ids: N31
- Status: open
- Found by: a model developer, by reasoning and in the simulator
- Test: [`BoundsUnderFaultsTest.aLeaderCannotLeaveOutOneLaneForItsTerm`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: users of a validator that a lying leader picks on
- Meanwhile: send to another validator, as the clients do

**How it shows.** In the simulator, a door whose blocks the leader ignores gives no receipt in 10 s. A leader that lists only the dead as a region's relays leaves that region about 50 cuts behind.

**Cause.** It takes over a third of the votes to end a term, and a voter minds only its own lane. Voters cannot check the list of relays.

**Not tried.** Voters could mind every block that they hold. A lying lane could then unseat honest leaders, by showing its blocks to all but the leader, unless voters also passed them on.
