# A key file that is not valid JSON puts its secret in the log

- Ids: `operator/seed-in-log`
- Status: fixed
- Found by: a model tester
- Test: [`JsonTest.aComplaintDoesNotQuoteASecret`](../../network/schema/src/test/java/tollgate/schema/JsonTest.java)

**Cause.** The parser's message quotes the token or the number that it could not read.

**Fix.** Every such message loses its runs of six or more hexadecimal digits, so users' key files are covered too. The line and column stay.

**Cost.** None.
