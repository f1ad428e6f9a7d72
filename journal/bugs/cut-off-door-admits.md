# A deployment sent to a validator that has just been cut off waits past 2 s

- Ids: N29
- Status: open
- Found by: a model developer, on real validators
- Test: [`BoundsUnderFaultsTest.aPaymentSentToAValidatorThatIsCutOffIsServedOrRefusedWithinTwoSeconds`](../../tools/sim/src/test/java/tollgate/sim/stories/BoundsUnderFaultsTest.java)
- Exposed: clients of a region as it is cut off
- Meanwhile: use a client that sends a copy to another validator, as the Java and TypeScript ones do

**How it shows.** Waits of up to 6.6 s on 300 validators, and a worst second's p99 of 2.1 s on 8.

**Cause.** A validator admits until it has seen no certified cut for 5 s. What it admits meanwhile waits for the links to heal, or for the client to send a copy elsewhere.

**Not tried.** Closing the door sooner would also close every door at each slow change of leader.
