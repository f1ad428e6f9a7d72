# Java's plain `next()` does not give cuts again that the caller's own stage read and dropped

- Ids: none
- Status: open
- Found by: a model tester, trying [the feed's fix](java-feed-skips-after-timeout.md)
- Test: [`FeedTest.soAreCutsThatADroppedStageHasRead`](../../clients/java/src/test/java/tollgate/client/FeedTest.java) is expected to fail
- Meanwhile: use `next(height)`, and save the height of the last cut that you handled, not `height()`

**Seen.** `x.thenCompose(_ -> feed.next()).thenApply(List::copyOf).get(timeout)` left 20 gaps in 1,048 cuts. And `height()` counts lists that are unread.

**Cause.** The stage runs after the wait has ended, and reads the list. A stage that credits the deposits makes exactly the same calls, and must not get them again. Only the caller knows which it was.
To remove plain `next()` would end the hazard, but would stop every reader of 0.6.0 from compiling, though nearly all are safe.

**Kept open,** since a model reader found that a fix is not ruled out. To remove `next()` and `height()` is a fix, which we declined.
