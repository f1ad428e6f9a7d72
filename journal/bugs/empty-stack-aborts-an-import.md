# `()` proves as an import's stack of an asset, and aborts

- Ids: `contracts/empty-stack-aborts-an-import`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "an import's empty stack names its asset"

**Seen.** Every `shop.order(())` aborted.

**Cause.** An importer cannot name the import's asset, so the blank became the token.

**Fix.** It is refused, with the `let` to write.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
