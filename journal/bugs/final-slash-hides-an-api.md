# An API whose URL ended in a slash could not be reached

- Ids: none
- Status: fixed
- Found by: a model tester, as a lead. A developer then showed it on a devnet
- Test: [`EndpointTest.aFinalSlashOfTheBaseChangesNoPath`](../../clients/java/src/test/java/tollgate/client/http/EndpointTest.java), [`ApiQueryTest`](../../network/node/src/test/java/tollgate/node/ApiQueryTest.java), [`peer.test.ts`](../../clients/typescript/test/peer.test.ts)

**How it showed.** With a slash added to the URL in a network file, `status` called a ready validator unreachable, and `balance` said "no such path".

**Cause.** `validator-key` drops the slash, but the manual has operators edit cards and network files by hand. Both clients then asked for `//v1/…`. So did a validator that fetches history from one that has left.

**Fix.** The slash is dropped where a path is added. Dropping it as a file is read would change the bytes of a handover that had certified one.
