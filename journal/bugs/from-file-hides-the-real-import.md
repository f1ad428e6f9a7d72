# `deploy` judged a plain import by its `from` file

- Ids: none
- Status: fixed
- Found by: a model tester, before the release of 0.7.0
- Test: [`AuditTest.aFromFileDoesNotVouchForThePinnedCode`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java)

**Seen.** A stale copy of a vault had the same type and toll, but no `caller()`. `deploy` passed a front for the real vault, and a stranger took 500.

**Cause.** `Audit` left a program's code to the prover if that had just read its source.

**Fix.** A program with imports is always audited against the pinned code.

**Cost.** Its checks run twice. Names that the command has looked up are not asked for again.
