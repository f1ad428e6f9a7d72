# A browser keeps `pruned` after the history is back

- Ids: `browser-keeps-pruned`
- Status: fixed
- Found by: a model tester
- Test: [`ApiTest.noAnswerMayBeCached`](../../network/api/src/test/java/tollgate/api/ApiTest.java)

**Showed.** Chromium gave a 410 for a checkpoint, across its restarts, while `curl` got 200.

**Cause.** Answers had no `Cache-Control`, and a 410 without one stays fresh for ever. A proxy may likewise keep a 200 or a 404, or give JSON to a client that asks for bytes.

**Fix.** Every answer says `no-store`, from the one place that writes headers. The explorer also passes over its browser's cache, which may hold an earlier release's 410.
