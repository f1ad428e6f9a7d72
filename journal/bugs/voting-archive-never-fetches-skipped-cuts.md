# A validator with `archive` never fetched the cuts that it skipped, and its status hid the gap

- Ids: `voting-archive-never-fetches-skipped-cuts`
- Status: fixed
- Found by: a model tester, before release 0.9.0
- Test: [`VotingArchiveTest.oneWithNoSourcesShowsTheCutsThatItSkippedAndFetchesThem`](../../tools/sim/src/test/java/tollgate/sim/stories/VotingArchiveTest.java)

**How it showed.** One with `archive` and no `follow` was stopped for 15 s. Minutes later it showed 0 of 27 skipped intents, and had no `cutGaps`.

**Cause.** The fetching of skipped cuts left out every archive, as if each had sources of its own. Its gaps never reached the loop either.

**Fix.** Every voter that has no sources asks the other members, and an archive shows the gaps that it knows of.
