# In a container, `statement --out books.csv` destroys `books.csv.1`

- Ids: `commands/statement-destroys-a-numbered-file`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aStatementLeavesOtherFilesAlone`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** Last month's statement is kept as `books.csv.1`. This month's is written with `tollgate statement ADDRESS --out books.csv`, as a container's command, whose process id is 1. The script needs no container: it numbers the old file with the id that the command will have.

**Expected.** Both files.

**Seen.** Exit 0, and `books.csv.1` is gone. Once its receipts are pruned, only an archive can give it again.

**Cause** in 0.6.0 (read, and borne out by the control). tools/cli/src/main/java/tollgate/cli/user/StatementCommand.java:141 names its draft `OUT.PID`. Line 144 truncates any file of that name, or writes through a link there, and lines 147 and 150 move or delete it. `./tollgate` ends with `exec`, so Java keeps the id 1.

**Fix.** The draft has a random name, and is created only if nothing has that name.

**Cost.** None.
