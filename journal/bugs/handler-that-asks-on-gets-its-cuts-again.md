# A handler of Java's feed that asked for more got its own cuts again

- Ids: none
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java)

**Seen.** A program for 0.6.0 calls `next()` inside `feed.next().handle(...)`. It booked one payment on each of ten pages. One that saves `height()` there booked it twice.

**Cause.** Since [an earlier fix](cuts-that-a-caller-reads-and-drops.md), the feed moved only after the handler had returned. No release has this bug.

**Fix.** It moves first. It goes back if the handler throws, unless that has asked for more.

**Rejected.** To remove `handle`, which would break programs that use it safely.

**Cost.** None. But `handle` blocks, so a handler that calls itself for each page deepens the stack until it overflows. Such a program must loop, or use `next(height)`.
