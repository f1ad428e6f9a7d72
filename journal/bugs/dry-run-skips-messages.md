# A dry run passes a call whose message then faults

- Ids: `commands/K18-dry-run-skips-messages`, K18
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aDryRunDoesNotVouchForMessagesThatItHasNotRun`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A method sends 0 to a plain contract, which divides by it. Call it with `--dry-run`, and then without.

**Expected.** The dry run exits with 1, or says that it did not run the message.

**Seen.** "dry run: would be executed", and exit 0. The real call exits with 1, and is not undone.

**Cause** in 0.6.0 (read). ledger/state/src/main/java/tollgate/state/DryRun.java:60 runs the call alone, and tools/cli/src/main/java/tollgate/cli/user/Sending.java:57-68 does not look for announced messages.

**Fix.** A dry run whose call sends messages says that it cannot tell, and exits with 1, as the manual promises of one that cannot finish.
Having the ledger report such a call as `running` was tried and undone: the call's own receipt, which is all that the API foretells, is right.

**Cost.** The messages are still not run, so the dry run of a sound call that sends one exits with 1 too.
