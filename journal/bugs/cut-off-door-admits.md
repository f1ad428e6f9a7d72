# In a large committee, a deployment sent to a validator that has just been cut off waits past 2 s

- Ids: N29, K43
- Status: open
- Found by: a model developer, on real validators
- Test: [`BoundsUnderFaultsTest.soItIsInACommitteeOf200`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java) is expected to fail, and `soIsOneThatIsSentAsTheLinksFail` passes
- Exposed: clients of a region in the first moments after it is cut off, among about 200 validators or more
- Meanwhile: use a client that sends a copy to another validator, as the Java and TypeScript ones do

**How it showed.** Waits of up to 6.6 s on 300 validators, and a worst second's p99 of 2.1 s on 8.

**Cause.** A validator admitted until it had seen no certified cut for 5 s. What it admits meanwhile waits for the links to heal, or for the client to send a copy elsewhere.

**What is fixed.** A door says `stale` once nothing has been final for 1.7 s, and more peers than a quorum can spare have left a probe unanswered for 0.5 s. The probes are [those that time slow links](slow-links-stall.md), and a stall's first round of them now goes at 100 a second whatever the size.
In the simulator, one of 4, four of 8 and three of 13 admit nothing from 2 s on (`aPaymentSentToAValidatorThatIsCutOffIsServedOrRefusedWithinTwoSeconds`). On four real validators, split in half, the door closed 3.4 s sooner than before. Among 300 it takes 100 unanswered probes, so by calculation 2.7 to 3.7 s.

| Option | Why not |
|---|---|
| Close when no frame has come for 1.5 s | A region that is cut off still hears itself |
| Close when nothing is final for 1.5 s | That turns everyone away at a slow change of leader |
| Judge by a sample of peers | A sample can fall on the third that may be out, and close a door that has a quorum |

**The test was replaced.** The old one sent what was turned away to the same door again, and counted that as waiting, so no refusal could pass it. The new one has the same load, and demands that each is turned away before healing and served after it. Its first form had dropped the load beside the fault, which a model checker noticed.

**Cost.** With no vote to spare, a needed validator that pauses for over 1.7 s closes all doors until it answers. Clients send again.

**Sooner, in 0.7.0.** Probes begin 440 ms after the last finalization, just past an idle network's pace. The door closes 360 ms later if too many have sent nothing at all since their probe. Any frame counts until 1.7 s, so peers who are merely slow to answer do not close it.
One of 4 now admits nothing from 1 s on. Timeouts still stretch only from 1.2 s. The cost: up to 100 probes a second from each validator at a change of leader, and with no vote to spare a pause of 0.8 s closes the doors.

**What remains has no fix.** A door cannot tell a link that has just failed from one whose next frame is on its way, so it needs a round trip to know. If it asked a quorum before each admission, the links could fail just after the answer.
And once a block has left, it may be final on the other side or lost. Only the client can go elsewhere. The promise of 2 s has always left out what is sent as a fault begins.
While round trips are known to be over 300 ms, it is still 5 s.

**Sent elsewhere, in 0.9.0.** A model reader saw that this argument rules out a refusal at once, and not one within 2 s. A door that finds itself cut off now answers `stale` to whoever has waited 1.5 s, and goes on proposing the deployment. Among 4, 8 and 13 simulated validators, every sender then has an answer within 2 s.
The test had demanded that none be admitted, which no door can do. It now demands that answer, and that what was admitted runs after healing.

**What is left** is the time to find out, at 100 probes a second. Quicker probes would load every change of leader. To go by the stall alone would have every client send everything again in any stall.
