# A limited key signed a file that could never run

- Ids: `limited-key-signs-a-file-that-can-never-run`
- Status: fixed
- Found by: a model tester
- Test: [`AccountsTest.java`](../../tools/cli/src/test/java/tollgate/cli/user/AccountsTest.java), [`signing.test.ts`](../../clients/typescript/test/signing.test.ts)

With `--valid-for 3d` it signed, and `submit` then said to make no other for three days.

**Cause.** Only validators checked the window, among reasons that may pass.

**Fix.** Both libraries refuse to build it, and `sign` and `submit` refuse such a file.
