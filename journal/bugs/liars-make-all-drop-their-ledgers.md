# Four liars make honest validators drop their ledgers, again and again

- Ids: `consensus/liars-make-all-drop-their-ledgers`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`HearsayTest.fourLiarsOfThirteenCostNoOneItsLedger`](../../tools/sim/src/test/java/tollgate/sim/stories/HearsayTest.java)

**Steps.** Thirteen validators in four regions. Four go on voting, but say that they have pruned all cuts, and offer a live snapshot at height 2^40. Each sometimes gives every peer a different empty block, so that voters briefly lack the leader's. They need not lead.

**Expected.** Payments go on.

**Seen.** Each honest validator, except perhaps the leader, drops its current ledger, is `restoring` for 4 s, reopens its own snapshot, and drops it again within about a second. About a sixth of the payments get a receipt, for as long as the lies last.

**Cause** in 0.6.0, inferred from the logs and code. Three peers' word makes history "gone" at any gap (network/consensus/src/main/java/tollgate/consensus/`Gaps.java:72`). In network/validator/src/main/java/tollgate/validator/snapshot, four peers' word picks a snapshot, however far above the network's height (`Search.java:74-76`). `Recovery.java:322` drops the ledger before any head is verified, and `Recovery.java:150` forgets the failure once the validator is ready.

Neither number grows with the committee, so four of 300 should be enough. That was not run.

**Fix.** Cuts count as gone only if more say so than can lie, or if one does and no one serves the next final cut for 3 s. The ledger runs on until a certified head above it is in hand, and goes only if it is still stuck or far behind then.
Verifying the head is not enough by itself, since liars can serve a true head and no chunks. The test has both lies.

**Cost.** A validator whose cuts only a few peers know to be gone starts its fetch 3 s later.
