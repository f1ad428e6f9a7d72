# Java's feed skips cuts, and their deposits, after a `next()` that timed out

- Ids: `clients/java-feed-skips-after-timeout`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java)

**Steps.** `next()` waits for as long as no cut comes, so an exchange bounds it: `feed.next().orTimeout(1, SECONDS)`. When that fails, it pauses and asks again. Customers pay it, and two of four validators pause for 1.5 s, three times.

**Expected.** Every cut, once.

**Seen.** "After cut 229 the feed gave cut 236". Of 360 executed deposits, 9 were never credited, with no further error.

**Cause** in 0.6.0 (read, and it fits). `clients/java/src/main/java/tollgate/client/Feed.java:50` and `:66`. The future that the caller holds has failed, but the read behind it goes on. When cuts come, `taken` moves `height`, and no one gets them. By the code, `cancel` does the same, and so does `get(timeout)` followed by a new `next()`. `taken` sets `height` without comparing it, so a late read can also move the feed back and repeat cuts.

**Fix.** The feed's height is read off its last future: it has moved if and only if that succeeded. The future fails when a wait for it, or for a stage made from it, times out or is interrupted, and when `next()` is called again.

**Wrong guess.** Moving only if `complete` succeeds looked enough. But `get(timeout)` leaves a plain future open, so the cuts would still go to no one.

**Cost.** A program that polls one future with `get(timeout)` now sees it fail, and must call `next()` again.

**Broken.** A model tester broke that fix in two ways: by a timeout on `ready.thenCompose(_ -> feed.next())`, and by one on a later stage after the cuts had come. The feed is not told of the first, and in the second cannot know whether that stage will still use them. `next(afterHeight)` takes the height from the caller, and so is safe in both.

**Second fix.** The future cannot know whether the caller has the cuts, but the list can. When a list is first read, it takes over the cuts of all earlier lists that are unread (`Unread`).
To give them again at the next call would credit deposits twice in a program that queues lists for a worker. To leave `height()` behind would do so in one that saves it before reading. So the test that was expected to fail, which asserted a height of 0, now asserts that the cuts come.

**Third fix.** Cuts that a stage had read were still lost. [That fix](cuts-that-a-caller-reads-and-drops.md) replaced both of these, and their costs.
