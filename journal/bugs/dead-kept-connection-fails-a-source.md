# A node took a dropped idle connection for a failed source

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`ApiQueryTest.onlyARequestThatAKeptConnectionDroppedIsSentAgain`](../../network/node/src/test/java/tollgate/node/ApiQueryTest.java)

**Seen** in that test. A server closes a kept connection just as it is reused, as a proxy with a short idle limit may, and the query fails.
By reading, a follower then rests that source, `replay` passes it over, and an archive loses the window of history that it was reading from a leaver.

**Cause.** `ApiQuery` never repeated a request.

**Fix.** It does if a kept connection ends before the answer begins, within the same deadline. A failure on a new connection still counts.

**Cost.** A source may see a request twice, which is safe for all that a node sends.
