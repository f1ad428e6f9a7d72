# A constant aborts `on end`

- Ids: `contracts/const-aborts-on-end`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a constant aborts where it is used"

**Seen.** `fee / miles` in a constant undid the payment of 5,000 at the end.

**Cause.** The constant's term was copied to each use, and its effects were dropped. Its stated type was never tested.

**Fix.** Each use takes on the constant's aborts, as a call does. A stated type is tested as a `let`'s is.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
