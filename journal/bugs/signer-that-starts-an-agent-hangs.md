# The command waited for a signer's child

- Ids: `signer-that-starts-an-agent-hangs`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java)

A signer program that left an agent running made the command hang for as long as that lived.

**Cause.** Its answer was read from a pipe, to the end.

**Fix.** It answers into a file, which is read when it exits.
