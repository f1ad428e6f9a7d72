# `--arg-file` changes a text that was saved on Windows

- Ids: `commands/arg-file-drops-carriage-returns`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DeceptionTest.aTextFromAFileIsSignedAsItIs`](../../tools/cli/src/test/java/tollgate/cli/user/DeceptionTest.java)

**Steps.** An invoice has CR LF between its three lines, and no break at its end. It is given with `--arg-file` to a method that returns the text's SHA-256.

**Expected.** The digest that `sha256sum` gives for the file.

**Seen.** Another digest, with no warning, since every CR was removed before signing. So a text that was committed to or signed elsewhere does not match. The script takes the manual at its word; if the change is meant, the manual should say so.

**Cause** in 0.6.0 (read, and borne out by the control). tools/cli/src/main/java/tollgate/cli/language/ArgumentTexts.java:39 uses the reader for sources, which removes each CR before an LF, and a byte order mark (network/schema/src/main/java/tollgate/schema/TextFile.java:54). The comment at line 43 says "All else belongs to a String".

**Fix.** The file's line ends are kept. A byte order mark belongs to the encoding, and is still dropped. A lone carriage return now ends a literal's comment, which had swallowed the next rows.

**Cost.** A script that relied on the change must convert its file.
