# A command that is stopped may pay, and does not say how to go on

- Ids: `stopped-transfer-says-nothing`
- Status: fixed in 0.8.0
- Found by: a model tester, on 0.7.0
- Test: [`StallTest`](../../tools/cli/src/test/java/tollgate/cli/user/StallTest.java)

**Seen.** A `transfer` got SIGTERM while it waited. It paid, and printed nothing, so a retry would have paid twice.

**Cause.** Only the error `no-receipt` named the file that makes a retry safe.

**Fix.** Every command that sends gives that error as it is stopped.
