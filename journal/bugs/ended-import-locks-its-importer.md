# A sound service was called false once an upgraded import had ended

- Ids: none
- Status: fixed
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.aServiceCanStillBeCalledOnceAnUpgradedImportHasEnded`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** A bank used a view that an upgrade had added to its import. The import ended, and from then on the bank was refused as `false-source`, even for a withdrawal.

**Cause.** With the name gone, the review has only the import's first program, against which the source does not compile.

**Fix.** The source is checked against that program's names, and the signatures that the importer's own code assumes. If it needs names or constants that came with an upgrade, nothing on the ledger can show it true or false. It is then called unchecked, and [a call that brings no money](../one-review.md#calls-that-bring-no-money) goes through, from the command too.

**Cost.** New money for such a service needs `--allow-faults`. To pass a source that does not compile would let a false one through, and to keep each ended service's last program would fill the ledger.
