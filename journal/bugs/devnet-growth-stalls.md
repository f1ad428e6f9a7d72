# Adding two validators to a devnet, as documented, stops it for good

- Ids: `record/devnet-growth-stalls`
- Status: fixed
- Found by: a model tester
- Test: [`RunbooksTest.aDevnetGrowsPastWhatItsMembersCanCarryAndOneThenMoves`](../../tools/cli/src/test/java/tollgate/cli/network/RunbooksTest.java)

**Cause.** `devnet up` started a new member without formatting it. It counted as a lost disk, and waited for a quorum of ready peers, which four of six are not.

**Fix.** `devnet up` formats a member that has no log, no data and no mark of a vote. A wiped one keeps its log and its mark, and so still comes back as lost.

**Cost.** None.
