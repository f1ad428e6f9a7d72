# A follower gave the passwords in its network file to anyone

- Ids: `operator/network-route-shows-password`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`StrangersTest.theNetworkIsDescribedWithoutItsPasswords`](../../network/api/src/test/java/tollgate/api/StrangersTest.java)

**Seen.** `GET /v1/network` and `tollgate committee follow` showed each URL with its `user:password@`.

**Cause.** Both wrote the file's seats as they were read.

**Fix.** Both show `NetworkFile.withoutLogins`, which covers moves too. The log of a leaver that gives no history also leaves the login out.

**Cost.** None known.
