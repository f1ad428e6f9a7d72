# A handover just after a first vote could halt a validator

- Ids: none
- Status: fixed
- Found by: a model tester, by reading
- Test: [`DataFolderTest.aFolderCanBeInspectedWhileItsBirthIsNoted`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**Cause.** After a first vote, a worker replaces the folder's mark of birth. A handover inspects that mark on the loop, and failed if it vanished between the listing and the reading. We showed it in the test alone.

**Fix.** The two take turns.

**Cost.** Such a handover waits for that worker's syncs.
