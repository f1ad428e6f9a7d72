# A joiner that runs `follow` after the handover joins as a lost disk, and the network halts

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.aJoinerThatFirstFollowsAfterItsHandoverVotes`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Seen.** A committee grew from 4 to 6. Given the updated network file, the joiners' `follow` refused, and named `node --config`. Both then started as lost disks, and nothing was finalized though all six ran (2 of 2 runs).

**Cause.** By reading, `FollowCommand` refuses a member, and `NodeFiles` spends the mark of a new key but formats only a follower's folder.

**Fix.** `follow` takes a member's folder whose key has never run, and its first start formats it, as it does before the handover.

**Cost.** None.
