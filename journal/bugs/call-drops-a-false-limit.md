# `call` accepts an argument that the method lacks

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`DeceptionTest.aMethodTakesNoArgumentThatItLacks`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java), [`terms.test.ts`](../../clients/typescript/test/terms.test.ts)

**Seen.** `--arg feeMax=1` was dropped in silence, so a caller could think that it had set a limit. So were `depositMax` and `roomBytes`. Other names were refused.

**Cause.** Those three are let through for scripts that were written for the plain programs of 0.3.0. No service or block ever needed them.

**Fix.** `call`, `deploy` and both libraries refuse them for a service, a method or a block that does not declare them.

**Cost.** A script that gives them there must drop them.
