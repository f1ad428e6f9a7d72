# `a.f(b)` skips the service's own `f`

- Ids: `contracts/dot-call-skips-own-method`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "a dot calls the service's own method too"

**Seen.** `pay.deposit(to)` ran the built-in, and the owner got no fee.

**Cause.** Own methods were looked for only in calls with no dot.

**Fix.** Both forms are looked up as `f(a, b)`.

**Cost.** A call that could mean either is refused.
