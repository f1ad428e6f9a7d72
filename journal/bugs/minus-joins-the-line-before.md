# A line that starts with a minus is subtracted from the one before

- Ids: `contracts/minus-joins-the-line-before`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a minus that starts a line"

**Seen.** A debit of 5 stored 996.

**Cause.** Any operator went on with the line before, though `-` can also start a value.

**Fix.** Outside brackets it is refused. Reading it as a new statement would have changed other programs in silence.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
