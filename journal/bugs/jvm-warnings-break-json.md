# The JVM's warnings break `--json`

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: the check of a release in [`tools/test`](../../tools/test)

**Seen.** With a start cache that did not fit, `replay --json` printed five lines of the JVM's before its object.
The tester saw such lines after a jar's time had changed. That alone did not repeat it, since a cache's name depends on those times.

**Cause.** The JVM warns on standard output. The launcher changed that for every command but `node`, `follow` and `replay`.

**Fix.** Those three warn on standard error too.

**Cost.** None.
