# A restored joiner formatted itself again, erased its trace, and forked history

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RunbooksTest.aKeyWhoseMachineSawItVoteDoesNotSeemNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aFollowerThatFormatsItselfIsPresumedNewOnlyOnceItHasSeenThePresent`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** Two joiners of four were restored by `rsync -a --delete` from before their first start. With a member that had been paused, they certified a second history at once.

**Cause.** The backup brought `validator.key.unused` back. The automatic format erased the trace and issued a launch token, so a file gave what no file may.

**Fix.** A trace bars the automatic format. That issues the token only once the node is ready as a follower, and so has no seat yet.

**Cost.** A joiner whose first start comes after its handover waits for its peers as a restart does, unless it is given `--format`.
