# Two validators that are behind never fetch the one current snapshot, so a whole quorum stays stalled

- Ids: `storage/lone-snapshot-never-fetched`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.onePeersSnapshotIsFetchedIfNoOneServesTheCuts`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Steps.** Of four validators, 0 is away while the others prune their cuts. Then 3 dies, and 1 restarts with its state's log cut short. Start 0, and `resume` both.

**Expected.** Both fetch validator 2's snapshot. All three have whole votes and cuts.

**Seen.** They stay `catching-up` at heights 17 and 0, and 2 stays `stale` at 254. Nothing changed in four minutes, and neither logs why. Wiping them would make it a disaster.

**Cause** in 0.6.0 (read; neither logs a fetch). In `network/validator/src/main/java/tollgate/validator/snapshot/Recovery.java:299`, one that has any ledger, even the genesis, takes a lone offer only if history is "gone". That needs two witnesses (`network/consensus/src/main/java/tollgate/consensus/Gaps.java:71`). But a peer that is itself behind never testifies, though it lacks those cuts too (`BlockServer.java:165`). Ordinary offers need two peers as well, and a stall makes no live snapshot.

The last resort can lead to the same trap, if it draws the old snapshot of the peer that is behind.

**Fix.** One peer's word that cuts are gone is enough once no one has served the next final cut for 3 s. That is safe, because [the ledger goes only for a certified head](liars-make-all-drop-their-ledgers.md). It replaces the special case for disasters.

**Cost.** After a disaster, a fetch on one survivor's word starts 3 s later.
