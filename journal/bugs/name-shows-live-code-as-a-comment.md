# `name` shows live code inside a `//` comment, and calls the source verified

- Ids: `commands/name-shows-live-code-as-a-comment`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aCarriageReturnHidesNoCodeInAComment`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** A publisher ends a comment with a lone carriage return, and writes a statement after it. A saver reads the vault with `name`, and calls `save` with 5,000.

**Expected.** The statement is shown on a line of its own, or the source is refused or warned about.

**Seen.** "verified: its source proves to that program", no warning, and this one line:

    |     // Removed after the audit:�| deposit(pay.split(count(pay)) else (), owner)

The `deposit` runs, and pays the owner all 5,000. The only sign is a character that looks like a garbled accent.

**Cause** in 0.6.0 (read, and borne out by the control). calculus/syntax/src/main/java/tollgate/syntax/Lexer.java:174 ends a line, and so a comment, at a lone CR, which network/schema/src/main/java/tollgate/schema/TextFile.java:54 keeps in the source. tools/cli/src/main/java/tollgate/cli/user/TermsReport.java:71 leaves it there, and tools/cli/src/main/java/tollgate/cli/Console.java:76 turns it into U+FFFD, so the line is not broken. A publisher can use any tool, so the fix belongs on the reader's side.

**Fix.** A source is broken into lines wherever a comment ends, so also at a lone carriage return.

**Cost.** None.
