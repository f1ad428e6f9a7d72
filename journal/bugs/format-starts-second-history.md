# Formatting keys that have voted starts a second history

- Ids: `upkeep/format-starts-second-history`
- Status: fixed
- Found by: a model tester
- Test: [`FoundingCommandsTest.aHostKeepsItsOperatorsSettingsAndNeverFormatsAKeyThatHasVoted`](../../tools/cli/src/test/java/tollgate/cli/network/FoundingCommandsTest.java), [`VoteMarkTest.aVoteInAnyEpochOfThisNetworkShows`](../../network/node/src/test/java/tollgate/node/config/VoteMarkTest.java)

**How it showed.** With the data folders unmounted, `format` succeeded on all four, and they certified that a paid purse was empty.

**Cause.** `format` deleted the mark beside the key.

**Fix.** It refuses, as `already-voted`, if there is a mark of this network for any epoch, or a torn one. `host format` checks all keys before it formats any.
The first mark of a run is now written within 50 ms of the first vote, and synced.

**Limit.** A key that was restored without its marks looks new.
