# One bad row of 1,000 is not named

- Ids: `bad-row-is-not-named`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`TypedArgumentsTest`](../../tools/cli/src/test/java/tollgate/cli/language/TypedArgumentsTest.java)

**Seen.** A payroll with one negative amount "does not fit its type".

**Cause.** Only the whole value was tested.

**Fix.** The error names the first item and column that do not fit, and why.
