# A deployment sent to a validator that has just been cut off waits past 2 s

- Ids: N29, K43
- Status: open
- Found by: a model developer, on real validators
- Test: [`BoundsUnderFaultsTest.soIsOneThatIsSentASecondSooner`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: clients of a region in the first 2 s after it is cut off, or about 4 s among 300 validators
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

**What remains.** What is admitted before the door knows. Once a block has left, it may be final on the other side or lost, so for that there is no fix: only the client can go elsewhere.
The time until the door knows could be shorter, with probes all the time. While round trips are known to be over 300 ms, it is still 5 s.
