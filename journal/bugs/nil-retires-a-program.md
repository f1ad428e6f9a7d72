# A fault in a body that ends in `Nil` can retire the program

- Ids: the lead on `Proc.NIL`
- Status: fixed
- Found by: a model that read the code
- Test: [`CollectorTest.aFaultInABodyThatEndsInNilRetiresNothing`](../../calculus/machine/src/test/java/tollgate/machine/CollectorTest.java)

**How it showed.** In the test: a timer's body published too much, and the program retired though that body has no `retire()`.

**Cause.** The terms that are bound to retire are a set by identity, and every `Nil` is one object. So an `if` with no `else` beside a `retire()` put all of them in it.
A fault that is raised after the last term, or before the first, was judged at `Nil`.

**Fix (rules 5).** `Nil` is never an activation's place. It costs nothing.
