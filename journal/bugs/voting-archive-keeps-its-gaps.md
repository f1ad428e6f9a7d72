# An archive that votes does not fetch cuts that it lacks

- Ids: K10
- Status: fixed
- Found by: a model developer, as a cost of [another fix](joining-archive-drops-cuts.md)
- Test: [`VotingArchiveTest.soDoesOneThatVotes`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)
- Exposed: auditors who replay from an archive that has joined the committee, after damage to its disk or a jump to a snapshot

**Cause.** `GapFiller` belongs to the feed, and asks a follower's sources. A voter has neither. It finds the gap and shows it in its status, but fills it only once it follows again.
The test beside this one does the same damage to an archive that follows, and passes. Receipts are not affected: they are fetched another way.

**Fix.** A voter keeps its sources, for the gap filler alone.

**Cost.** None.
