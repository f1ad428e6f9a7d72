# One bad file stopped all scenarios, and some results could not be written

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ScenarioTest`](../../tools/cli/src/test/java/tollgate/cli/language/ScenarioTest.java)

**Seen.** A contract that did not compile, a missing file or a wrong line ended the command, with no count and without the other files. A NUL in a file's name gave a stack trace.
`returns []` and `returns ()` always failed, though an error advised the second. A `Wide` result past 64 bits was shown as an address.

**Cause.** Only unmet expectations were a test's failures. A result was read and shown without its type.

**Fix.** A bad program fails its line, and a bad scenario counts as one failure. A result has its method's type.
