# A third who pass on no blocks stop a loaded network

- Ids: none
- Status: fixed in 0.8.0
- Found by: a model, in a simulation of 300 validators at 10,000 a second
- Test: [`CrewsTest.aThirdThatPassNothingOnDelayFewBlocks`](../../network/consensus/src/test/java/tollgate/consensus/CrewsTest.java)

**Seen.** With 99 members who voted but forwarded nothing, cuts fell from 16 a second to 2, four terms ended in 5 s, and most deployments got no receipt.

**Cause.** Each block had one bundler, and one forwarder in each region. Members stay on the rosters for as long as they vote.

**Fix.** [Crews](../crews.md).
