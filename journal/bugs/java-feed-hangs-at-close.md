# Closing a Java client can leave `feed.next()` waiting for ever

- Ids: `clients/java-feed-hangs-at-close`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`FeedTest`](../../clients/java/src/test/java/tollgate/client/FeedTest.java)

**Steps.** Forty clients each read the feed on a thread. The network is split two and two, so it makes no cuts. The clients are closed, 100 ms apart, and the network is healed.

**Expected.** Each `next()` fails, so that its thread ends.

**Seen.** 40 s later, 10 of the 40 futures have neither completed nor failed. A program that closes its client and joins the reader never exits. One that opens a new client after a stall never hears from that reader again.

**Cause** in 0.6.0 (read, and it fits). After `behind`, `clients/java/src/main/java/tollgate/client/Feed.java:60` pauses with `Threads.completeAfter` (`Threads.java:18`). That pause is no job, so closing does not give it up. Its timer is dropped with the loop, and nothing completes the future.

**Fix.** Each `next()` is one job, pauses included, so closing gives it up.

**Cost.** None.
