# One `join()` in a callback freezes the Java client for every thread

- Ids: `edges/java-callback-freezes-client`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java)

**Steps.** Run `client.balance(…).thenApply(_ -> client.balance(…).join())`. Then read a balance from another thread.

**Expected.** Both are answered, or the inner `join()` fails with a clear error.

**Seen.** Neither had ended after 45 s, so the client's own timeout does not fire either. `close()` still returns.

**Cause** in 0.6.0 (confirmed by the thread's name). `clients/java/src/main/java/tollgate/client/Inquiry.java:276` completes the user's future on the client's only event loop, which also runs all requests and timers.

Blocking in a callback is partly the caller's mistake. If only the manual is changed, this script will go on exiting 1.

**Fix.** Each future that the library hands out completes on a virtual thread of its own.

**Cost.** One more hand-off for each read and submission, which was not measured. Callbacks no longer run one at a time, so what they share needs a lock.
