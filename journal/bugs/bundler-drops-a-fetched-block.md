# A block that its bundler had fetched did not reach the next leader

- Ids: none
- Status: fixed
- Found by: a model developer, in the simulator
- Test: [`HostileTest.aSponsorPassesOnABlockThatItHadToFetchAndOnlyOnce`](../../network/consensus/src/test/java/tollgate/consensus/HostileTest.java)

**How it showed.** `LyingLeaderTest.aLeaderThatKeepsBlocksFromItsVotersIsSoonReplaced` failed after an unrelated change. The test replays exactly, but any change of timing draws its run afresh, and 2 of 8 seeds had a wait of 1.67 s where it allows 1.6.

**Cause.** When a leader fails, the owner of a block that only it had gives the block to a bundler. A bundler passes on what is new to it, or came with a cut. One that had fetched the block did not, so the block waited 600 ms to be resent.

**Fix.** A fetched block counts as not yet shared. Now 23 of 24 seeds have no wait over 1.4 s. The other had one of 2.1 s, for a payment sent as the lie began; it was not traced further. In 0.9.0 the test runs on twelve seeds, and passes on all. That seed was not recorded, and any change of timing draws it afresh.

**The other stories** of that class kept their bounds on all of eight seeds. The planted slow fetch once escaped because an objection changed the leader, which gave it time to catch up. Its story has had no users in that region since.
