# The libraries pay a contract that the command refuses to call

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`FlawedCalleeTest.soNoPaymentToItIsSigned`](../../tools/cli/src/test/java/tollgate/cli/user/FlawedCalleeTest.java) is expected to fail. TypeScript has no test, since nothing that it is given tells a sound pin from a flawed one
- Meanwhile: run `tollgate name` on a contract before a program calls it

**Seen.** A running shop has a split that waives its price, and the check of its bytes finds that. The Java library is given those bytes, and still signs a payment to it.

**Cause.** [The review of running code](../checks-stop-the-sending.md) is in the command. `CallChecks` judges only the caller's program. By reading, TypeScript also trusts that a pinned import is the one that its file was built against.

**To try.** Move the verdict into the Java library. For TypeScript, let `build` and `bindings` record each pin that they cleared, and refuse any other.
