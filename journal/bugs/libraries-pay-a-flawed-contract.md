# The libraries paid a contract that the command refuses to call

- Ids: K8
- Status: fixed
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`FlawedCalleeTest`](../../tools/cli/src/test/java/tollgate/cli/user/FlawedCalleeTest.java), [`AuditTest.nothingIsSentToAFalseSourceByAnyWay`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`AuditTest.aLibraryThatHasPaidAServiceStopsOnceAnUpgradeBringsAFlaw`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), [`reviews.test.ts`](../../clients/typescript/test/reviews.test.ts)

**Seen.** A running shop has a split that waives its price, and the check of its bytes finds that. The Java library was given those bytes, and still signed a payment to it.

**Cause.** [The review of running code](../checks-stop-the-sending.md) was in the command. `CallChecks` judged only the caller's program. TypeScript also trusted that a pinned import was the one that its file was built against.

**Fix.** The review is in the Java library, and the command uses it from there. Each library's `submit` sends nothing that can reach a contract which has not passed. TypeScript goes by what the command has written down. See [the decision](../one-review.md#the-libraries).
