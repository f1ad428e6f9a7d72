# A validator whose disk had hung or filled was not counted as out

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`WhoIsOutTest.soIsOneWhoseDiskHangsThoughItStillSends`](../../tools/sim/src/test/java/tollgate/sim/stories/WhoIsOutTest.java)

**Seen.** Its three peers gave `tollgate_validators_out` as 0 for a minute, and stopping one of them stalled the network.

**Cause.** Such a validator drops the frames of consensus, but still sends its own. [Any frame](paused-validator-not-counted.md) excused an unanswered poll.

**Fix.** A peer that leaves two polls in a row unanswered for 3 s is out, whatever else it sends. Only the metric and the status read this.

**Cost.** It counts as out until it answers its next poll.
