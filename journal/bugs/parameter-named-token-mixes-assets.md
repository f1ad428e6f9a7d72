# A parameter named `token` mixes two assets

- Ids: `contracts/parameter-named-token-mixes-assets`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "no other asset is called token"

**Seen.** A vault took 5,000 tokens and credited 5,000 dollars.

**Cause.** As a value `token` was the parameter, and in `Stack<token>` the network's asset.

**Fix.** No local, method's parameter or cell that is an `Asset` may have that name.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
