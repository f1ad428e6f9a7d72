# A follower that was behind took its sources of 0.7.0 for failing

- Ids: none
- Status: fixed, before any release had it
- Found by: a model tester, in an upgrade under load
- Test: [`SourceLinksTest`](../../network/node/src/test/java/tollgate/node/SourceLinksTest.java)

**How it showed.** It logged `source failed` nine times in 7 s, and left each good source alone for a quarter of a second or more. It still caught up.

**Cause.** Release 0.7.0 answers a request for a leap with HTTP status 400.

**Fix.** That answer counts as having no changes to serve.
