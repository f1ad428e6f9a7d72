# A restored joiner formatted itself again, erased its trace, and forked history

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`RunbooksTest.aKeyWhoseMachineSawItVoteDoesNotSeemNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java), [`RunbooksTest.aFollowerThatFormatsItselfIsNeverPresumedNew`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** Two joiners of four were restored by `rsync -a --delete` from before their first start. With a member that had been paused, they certified a second history at once.

**Cause.** The backup brought `validator.key.unused` back. The automatic format erased the trace and issued a launch token, so a file gave what no file may.

**Fix.** A trace bars the automatic format. That format issues no token. At first it issued one once the follower was ready, which [a slow clock defeated](slow-clock-gives-a-restored-joiner-a-token.md).

**Cost.** A joiner that [starts after its handover](many-joiners-wait-for-an-absent-member.md) waits for its peers as a restart does, unless it is given `--format`.
