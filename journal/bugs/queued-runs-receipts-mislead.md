# A queued run's receipts came out of order, and missed its signers

- Ids: `follow-up-comes-before-the-final-receipt`, `signer-never-hears-how-a-long-run-ended`, `queued-long-run-lacks-whole-run`
- Status: fixed
- Found by: a model tester, on 0.8.0
- Test: [`WaitingTest.aQueuedRunGetsItsReceiptsInOrderAndItsSignerHearsOfTheFirstAndLast`](../../ledger/state/src/test/java/tollgate/state/WaitingTest.java)

**Seen.** The deposit for an id came back before the final receipt, or inside it, where it falsified the charge. A sponsored signer's history had neither the queued receipt nor the last. The API gave no `wholeRun`.

**Cause.** Ids were refunded by time alone. Only the receipt that started a run named its parties. The queued receipt was taken for a part of the run.

**Fix.** Rules 9 keep an id 10 s more, as often as it takes, while its deployment has no final receipt. They name the parties in the queued receipt, and keep them with a carried run for its last. `CertifiedRun` leaves a queued receipt out.
