# TypeScript stopped paying a service when its import was upgraded

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.theReviewOfAnImporterCoversTheCodeThatIsPostedForItsImport`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** Both a service and its import were reviewed during the import's notice. When that ran out, calls to the importer were withheld.

**Cause.** `name --json` reviewed posted code only for the name itself.

**Fix.** It reviews the name again after each upgrade that is posted within its reach, in the order in which they are due. Judging each name by itself would be simpler, but an importer's safety can depend on its import's code. If one of several is withdrawn, the command must be run again.
