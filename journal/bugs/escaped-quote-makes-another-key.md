# An escaped quote means two things

- Ids: `commands/escaped-quote-makes-another-key`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`NamedColumnsTest.anArgumentsTextHasTheEscapesOfTheSource`](../../tools/cli/src/test/java/tollgate/cli/language/NamedColumnsTest.java)

**Seen.** A key as `state` printed it found no row, and as an argument added a second.

**Cause.** Services' arguments were read by plain Rholang's rule, which keeps the backslash.

**Fix.** The source and the arguments share `Escapes`.

**Cost.** A backslash in a list or tuple for a service is written twice.
