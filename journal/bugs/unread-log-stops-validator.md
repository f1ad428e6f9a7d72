# A validator stops if its log is not read, and SIGTERM cannot end it

- Ids: `unread-log-stops-validator`
- Status: fixed in 0.8.0
- Found by: a model tester, on real validators whose logs went into pipes
- Test: [`LogsTest`](../../network/node/src/test/java/tollgate/node/LogsTest.java)

**Seen.** Two of four validators logged into pipes whose reader had stalled. The network stopped within 20 s, and the process still ran 45 s after SIGTERM. One collector that many validators share could do the same.

**Cause.** The JDK's console handler writes on its caller's thread, and the validator's loop logs every 10 s. The shutdown hook wrote to the same stream.

**Fix.** Lines go into a queue of 1 MiB, and one thread writes them. When the queue is full the oldest are dropped, so that a reader who comes back sees the present, and a line says how many. A process that is ending waits at most 2 s for each of its last lines.

**Cost.** SIGKILL can lose a line that was logged in the last moment.

**The JVM's own warnings** were still written by the thread that had them, until 0.9.0 added `-Xlog:async`. A JVM that logged its collections into a full pipe stopped without that, and went on with it.

**Left.** A JVM that holds such a line waits for the pipe as it exits, and so needs SIGKILL.
