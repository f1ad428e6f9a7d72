# An incomplete audit exits with 0

- Ids: `commands/K18-incomplete-audit-exits-0`, K18
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`LoadCommandTest.anAuditThatLeavesSomethingOutFails`](../../tools/cli/src/test/java/tollgate/cli/load/LoadCommandTest.java)

**Steps.** Record a short load. Remove one deployment's line, and lower the count at the end. Run `audit`.

**Expected.** An exit that is not 0, since `clean` is false.

**Seen.** Exit 0, so a script takes the altered record for checked.

**Cause** in 0.6.0 (read). tools/cli/src/main/java/tollgate/cli/load/AuditCommand.java:76 looks only at violations.

**Fix.** `audit` exits with 0 only if it is `clean`.

**Cost.** A script that ran incomplete audits now sees 1.
