# A validator said ready before the receipts that it had fetched were on its disk

- Ids: `record4/ready-before-history-is-synced`
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.whatWasFetchedOutlivesAPowerCutOnceNothingIsSought`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.soDoesWhatAKilledProcessLeftUnsynced`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** Four disks were replaced in turn by the runbook, and then the power failed everywhere. None of 20 receipts was left. Two archives lost theirs with one power cut.

**Cause.** Fetched history was synced only with the next snapshot, up to 100 s later. New heights can wait, since a replay makes them again. Fetched ones cannot.

**Fix.** Each batch is synced before it counts as kept, so nothing that depends on what is kept can be early. A start also syncs the names that a killed process left.

**Cost.** Up to three syncs for each batch of 440 KiB, where there was one for each MiB. That was not measured: at 10 ms a sync it would add about two minutes to `ready` for 2 GiB, and nothing to serving.

**Rejected.** One sync before `ready`. A fetch can end in several ways, and each would need it.
