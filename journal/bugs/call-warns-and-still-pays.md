# `call` finds a false source, and still pays

- Ids: `money/call-warns-and-still-pays`
- Status: fixed
- Found by: a model tester
- Test: [`AuditTest.nothingIsSentToAFalseSourceByAnyWay`](../../tools/cli/src/test/java/tollgate/cli/user/AuditTest.java), and the two after it

**Seen.** A publisher deployed code that keeps money, with a source that refunds it. `call` printed a warning, sent 5,000 at once, and exited with 0.

**Cause.** The review of a running contract gave lines of text, and not a verdict.

**Fix.** [A check that fails, or cannot be made, stops the sending.](../checks-stop-the-sending.md)
