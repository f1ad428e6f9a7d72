# A change that was pending at a disaster wins over the recovery, which then shows nowhere

- Ids: `upkeep/pending-change-hides-recovery`
- Status: fixed
- Found by: a model tester
- Test: [`HandoverCrashTest.aChangeThatWasOnlyProposedAtTheDisasterGivesWayToTheRecovery`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java), [`HandoverCrashTest.afterAChangeThatWasFinalAtTheDisasterTheNextEpochIsRecovered`](../../tools/sim/src/test/java/tollgate/sim/stories/HandoverCrashTest.java)

**How it showed.** The survivors' vote logs brought back a cut with an ordinary change. The lost disks voted for it on the survivors' word, and the epoch ended with that change.

**Cause.** Nothing tied a recovery's votes to the recovery's change.

**Fix.** Under an order, a validator neither proposes nor votes for a block with any other change. A cut that was notarized before may have had receipts, so it stands.
Then the survivors' word does not carry into the next epoch: the lost disks arrive lost, and vote again only by the usual fence, or by a recovery that shows.

**Cost.** One skipped term. In the second case, a second recovery.

**Rejected.** Sealing the old change's cut with the recovery's lineup. A short receipt may already show the other seal, and the two would be evidence of a fork.
