# A follower answers `pending` to every resubmission of a deployment whose receipt it has

- Ids: `record/follower-says-pending-of-what-has-run`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FollowersTest.aCopyThatRunsWhileItsDoorChecksItStillGetsItsReceipt`](../../tools/sim/src/test/java/tollgate/sim/stories/FollowersTest.java)

**Steps.** Send transfers to a validator, and a copy of each to a follower at about the time when it runs, as a client that fails over does.

**Expected.** The follower gives each receipt.

**Seen.** Within some hundreds of transfers, one gets 202 `pending`. So does every later submission there, over 150 heights on, while a look-up by id there says `executed`. `tollgate submit --only-followers` exits with 1, and says that the payment "can start until" nine minutes later. By the code this lasts until the window closes, or 11 minutes.

**Cause** in 0.6.0. Inferred from the code, under network/validator/src/main/java/tollgate/validator. The door finds the id unjudged (door/Inspection.java:65), the cut runs while its signature is checked, and it then enters the mempool (door/Lane.java:246). A validator proposes it, and learns from the `DUPLICATE` drop (Lane.java:328). A follower proposes nothing, so it stays. Receipts.java:93 never searches history for an id that is in the mempool. feed/Forwarder.java:173 also keeps resending it, and blames healthy sources.

**Fix.** Whenever a follower forwards a batch, it asks its ledger which of those have run, and drops them as a validator drops a duplicate.

**Cost.** One more look-up for each forwarded deployment.
