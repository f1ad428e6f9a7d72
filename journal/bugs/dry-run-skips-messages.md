# A dry run passes a call whose message then faults

- Ids: `commands/K18-dry-run-skips-messages`, K18
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** A method sends 0 to a plain contract, which divides by it. Call it with `--dry-run`, and then without.

**Expected.** The dry run exits with 1, or says that it did not run the message.

**Seen.** "dry run: would be executed", and exit 0. The real call exits with 1, and is not undone.

**Cause** in 0.6.0 (read). ledger/state/src/main/java/tollgate/state/DryRun.java:60 runs the call alone, and tools/cli/src/main/java/tollgate/cli/user/Sending.java:57-68 does not look for announced messages.
