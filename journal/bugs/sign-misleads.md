# `sign` showed different payments alike, vouched for false signatures, and lost true ones

- Ids: `clients/sign-hides`, `commands/sign-unchecked`, `commands/sign-race`
- Status: fixed
- Found by: a model tester
- Test: [`SignedAsShownTest`](../../tools/cli/src/test/java/tollgate/cli/user/SignedAsShownTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

A memo with quotes in it read as a second payee, and an import's pin was not shown. An altered file read "All have signed". Of two `sign` commands at once, both succeeded and one signature was lost.

**Cause.** Text was printed unescaped, and addresses were then found in the printed text. Any 64 bytes counted as a signature. The file was read and replaced with no lock.

**Fix.** `Shown` prints from the values, and escapes quotes and whatever is invisible or reorders a line, in labels and names too. Reading a file verifies its signatures, in TypeScript as well.
`sign` and `committee approve` create `FILE.lock` first, and follow a link to the real file. A lock on the file itself would not do, since it is replaced by a rename.

**Cost.** A command that is killed in that moment leaves the lock, and the next one says to remove it.
