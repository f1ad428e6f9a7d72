# Java's feed skips cuts, and their deposits, after a `next()` that timed out

- Ids: `clients/java-feed-skips-after-timeout`
- Status: open
- Found by: a model tester, on 0.6.0
- Test: none yet

**Steps.** `next()` waits for as long as no cut comes, so an exchange bounds it: `feed.next().orTimeout(1, SECONDS)`. When that fails, it pauses and asks again. Customers pay it, and two of four validators pause for 1.5 s, three times.

**Expected.** Every cut, once.

**Seen.** "After cut 229 the feed gave cut 236". Of 360 executed deposits, 9 were never credited, with no further error.

**Cause** in 0.6.0 (read, and it fits). `clients/java/src/main/java/tollgate/client/Feed.java:50` and `:66`. The future that the caller holds has failed, but the read behind it goes on. When cuts come, `taken` moves `height`, and no one gets them. By the code, `cancel` does the same, and so does `get(timeout)` followed by a new `next()`. `taken` sets `height` without comparing it, so a late read can also move the feed back and repeat cuts.
