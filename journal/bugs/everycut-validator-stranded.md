# A validator whose config has `everyCut` never returns after missing a handover

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`MissedHandoverTest.aMemberMovesOnThoughItWouldRunEveryCutAsAFollower`](../../tools/cli/src/test/java/tollgate/cli/network/MissedHandoverTest.java)

**Seen.** A follower with `follow.everyCut` joined the committee, and was stopped during the next change. Started again, it stayed in the old epoch, where no peer links to it.

**Cause.** By reading, `EpochWatch.wouldSkipCuts` holds for a member too, which has no feed for the old epoch's cuts.

**Fix.** Only a follower waits for an ended epoch's cuts.

**Cost.** None.
