# The advised look-up denied a payment that had run or would run

- Ids: `clients/no-receipt-advice`, `clients/receipt-denied-by-cut-off`, `commands/wait-exits-0-running`
- Status: fixed
- Found by: a model tester
- Test: [`UserCommandsTest.aPaymentWithNoReceiptIsNotDeniedAndCanBeSettled`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`UserCommandsTest.aLongRunIsNotPassedOffAsOverOrAsItsLastCut`](../../tools/cli/src/test/java/tollgate/cli/user/UserCommandsTest.java), [`HistoryTest.staleValidatorsDoNotDenyAReceipt`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`OneValidatorsWordTest.aLedgerWhoseTimeLagsIsWaitedFor`](../../clients/java/src/test/java/tollgate/client/OneValidatorsWordTest.java)

After `no-receipt`, `tollgate receipt ID` said "none with that id", the user paid again, and the first payment then ran. Three stale validators of ten denied a saved payment in the same words.
`receipt --wait` exited 0 for a run that later faulted, and `deploy` gave up after a second of `too-early` while ledger time lagged.

**Cause.** An id does not tell a validator the window, so no look-up can show that a deployment never ran. The command printed the validator's sentence all the same, and had thrown the deployment away.

**Fix.** The command keeps a new deployment in a temporary file until its fate is known. `no-receipt` gives the end of the window, and advises `submit` of that file, which ends with the receipt or `expired`.
A look-up says that it proves nothing. A denial or a `running` receipt counts only if that validator's status is current, and `pending` outranks a denial. A wait lasts all of `--timeout`, and fails with no outcome.
`too-early` is no rebuff if the window is open by the client's clock.

**Cost.** One small synced file for each payment, in a folder that must be writable.

**What failed.** A look-up that does not wait was made to exit 1 on `running` too. That broke scripts which poll, so it exits 0 as before.
