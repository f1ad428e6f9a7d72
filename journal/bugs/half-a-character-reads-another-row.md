# A query with half a character reads another key's row

- Ids: `api/half-a-character-reads-another-row`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`JsonTest.halfACharacterIsNotTakenForAnother`](../../network/schema/src/test/java/tollgate/schema/JsonTest.java)

**Seen.** A view and a table, asked for `"ann\ud83d"`, gave the row of `"ann?"`.

**Cause.** By reading, `DataJson` accepts a lone surrogate, and `Value` encodes it as `?`.

**Fix.** Every text that is read from JSON passes `WholeText`, which the Java client already had. Bytes that are not UTF-8 had the same fault, as U+FFFD, and are refused too.

**Cost.** One more pass over each text.
