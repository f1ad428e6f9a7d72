# A sound service is called false once an upgraded import has ended

- Ids: none
- Status: open
- Found by: a model tester, on the unreleased 0.9.0
- Test: [`AuditTest.aServiceCanStillBeCalledOnceAnUpgradedImportHasEnded`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), of the part that is fixed
- Meanwhile: check the source by hand, and call with `--allow-faults`

**Seen.** A bank used a view that an upgrade had added to its import. The import ended, and from then on the bank was refused as `false-source`, even for a withdrawal.

**Cause.** With the name gone, the review has only the import's first program, against which the source does not compile.

**Fixed.** If that program lacks a method that the importer's code assumes, the source is checked against the signatures which that code assumes.

**Open,** by reading, and with no test. Signatures have no names of columns or of enumerations' members. An importer that needs both such names and something that the upgrade added is still called false. To pass a source that does not compile would let a false one through. The fix needs the ended service's last program.
