# `audit` says `clean` while a validator reports a fork

- Ids: `edges/audit-calls-a-fork-clean`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LoadCommandTest.aValidatorThatReportsAForkIsAViolation`](../../tools/cli/src/test/java/tollgate/cli/load/LoadCommandTest.java)

**Steps.** Copies of the four validators certify another branch, which is beyond the fault limit. Run `load` on the first. Start validator 3 on the other branch, so that all stop as `forked`. Validators 0 to 2 delete their evidence and resume, cut off from 3, whose API still answers. Run `audit --json`.

**Expected.** A violation, or at least something `unchecked`.

**Seen.** Exit 0, `"clean": true`, and nothing unchecked. Validator 3's status says `forked`, but the audit says only "it is at height 0, behind 132".

**Cause** in 0.6.0 (read, and the message fits). `tools/load/src/main/java/tollgate/load/audit/ApiWitness.java:32` takes only the height from a status, and ignores its phase. `Audit.survey` waits for the run's last height before it compares anything, and `Audit.java:299` files every failure under `unreachable`, which `isClean` ignores.

**Fix.** A validator that says `forked` or `drifted` is a violation. One that is behind is compared at its own height, and what one has pruned is `unchecked`.

**Cost.** None.

**The find's script** no longer makes its fork unaided: it starts four copied folders, which [now wait for `resume`](noticed-copy-bears-out-images.md).
So it gives no answer, and its control passes. It could pass only if four restored copies voted unasked, which is how history forks.
We ran a copy with three more lines, which give each copied validator its own shared memory and resume it. The audit exited with 1, and named `state-agrees`: "validator 3: it says that it has forked".
The test is stricter than the script: it demands that exit code and violation, where the script takes anything but `clean`.
