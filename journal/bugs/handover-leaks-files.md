# Each handover leaves the state's files open

- Ids: `operator/handover-leaks-state-files`
- Status: fixed
- Found by: a model tester
- Test: [`DataFolderTest.closingItClosesTheStoresFiles`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**How it showed.** Six handovers took a validator from 5 open files of its store to 76. A deleted file that is open keeps its room.

**Cause.** Only the folder's lock was closed, and the descriptor for reading ahead has no cleaner.

**Fix.** The folder knows its open files, and closes them with the lock, once the old epoch's threads have ended.
