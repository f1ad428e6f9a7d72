# Java's plain `next()` does not give cuts again that the caller's own stage read and dropped

- Ids: none
- Status: fixed
- Found by: a model tester, trying [the feed's fix](java-feed-skips-after-timeout.md)
- Test: [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java)

**Seen.** `x.thenCompose(_ -> feed.next()).thenApply(List::copyOf).get(timeout)` left 20 gaps in 1,048 cuts. And `height()` counted lists that were unread.

**Cause.** The stage runs after the wait has ended, and reads the list. A stage that credits the deposits makes exactly the same calls, and must not get them again. So no feed can both move by itself and hand its cuts to a future.

**Fix.** It does one or the other. `next()` gives a `Feed.Next`, which is no stage: the feed moves on the caller's thread, as `join` or `get` returns. `next(height)` gives a future, and never moves the feed past what the caller passed. The program above no longer compiles.

| Option | Why not |
|---|---|
| A future that fails its source when a wait ends | Tried. An outer future tells it nothing |
| Lists that notice when they are read | Tried. This bug, and lists whose contents depend on the order of reading |
| Remove `next()` and `height()` | It breaks every loop of `next().join()`, and those are safe |

**Cost.** A program that chains stages on `next()`, or keeps it in a `CompletableFuture`, must pass its height. The compiler finds each. `next().handle(f)` still compiles, but now blocks, and at first [gave cuts twice](handler-that-asks-on-gets-its-cuts-again.md).
Cuts that `join` has returned are the caller's, as those of a queue's `take` are. A thread that takes them and is then abandoned has to go back with `next(height)`.

**The test** that was expected to fail cannot compile either. It is now two: a stage of `next(0)` reads and drops the cuts, and neither `height()` nor `next()` moves past them; and nothing that `next()` gives is a stage.
