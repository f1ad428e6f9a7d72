# Two tests of copied folders could fail on a busy machine

- Ids: none
- Status: fixed
- Found by: a model developer, by reading. No run showed it
- Test: [`DataFolderTest.aWipedFolderIsNoCopyThoughItsLogsWereWrittenAtOnce`](../../network/node/src/test/java/tollgate/node/host/DataFolderTest.java)

**Cause.** Each needs a log that was last written within 250 ms of its birth, and left that to the speed of a shell command.

**Fix.** They date the log 200 ms after its birth, which is nearer the limit than before.
