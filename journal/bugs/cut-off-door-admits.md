# A deployment sent to a validator that has just been cut off waits past 2 s

- Ids: N29
- Status: no fix
- Found by: a model developer, on real validators
- Test: [`BoundsUnderFaultsTest.aPaymentSentToAValidatorThatIsCutOffIsServedOrRefusedWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: clients of a region as it is cut off
- Meanwhile: use a client that sends a copy to another validator, as the Java and TypeScript ones do

**How it shows.** Waits of up to 6.6 s on 300 validators, and a worst second's p99 of 2.1 s on 8.

**Cause.** A validator admits until it has seen no certified cut for 5 s. What it admits meanwhile waits for the links to heal, or for the client to send a copy elsewhere.

**Why there is no fix.** A door cannot know that its links are about to fail. Once a block has left it, that block may be final on the other side or lost, and the door sees the same in both cases. So it can neither give a receipt nor refuse, for as long as it is cut off.
Only the client can go elsewhere. The promise on waits leaves out what is sent as a fault begins.

**The 5 s could be fewer, and were left.** To close sooner on silence alone would turn everyone away at a slow change of leader. To close on proof, a door must probe all its peers, which begins after 1.2 s and takes 3 s more among 300.
