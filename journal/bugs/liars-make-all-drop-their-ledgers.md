# Four liars make honest validators drop their ledgers, again and again

- Ids: `consensus/liars-make-all-drop-their-ledgers`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** Thirteen validators in four regions. Four go on voting, but say that they have pruned all cuts, and offer a live snapshot at height 2^40. Each sometimes gives every peer a different empty block, so that voters briefly lack the leader's. They need not lead.

**Expected.** Payments go on.

**Seen.** Each honest validator, except perhaps the leader, drops its current ledger, is `restoring` for 4 s, reopens its own snapshot, and drops it again within about a second. About a sixth of the payments get a receipt, for as long as the lies last.

**Cause** in 0.6.0, inferred from the logs and code. Three peers' word makes history "gone" at any gap (network/consensus/src/main/java/tollgate/consensus/`Gaps.java:72`). In network/validator/src/main/java/tollgate/validator/snapshot, four peers' word picks a snapshot, however far above the network's height (`Search.java:74-76`). `Recovery.java:322` drops the ledger before any head is verified, and `Recovery.java:150` forgets the failure once the validator is ready.

Neither number grows with the committee, so four of 300 should be enough. That was not run.
