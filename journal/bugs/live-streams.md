# Followers of `/v1/live` take the API's whole thread

- Ids: `guards/live-streams-saturate-api`
- Status: fixed
- Found by: a model tester
- Test: [`HeavyRequestsTest.followersOfCutsShareEachEvent`](../../network/api/src/test/java/tollgate/api/HeavyRequestsTest.java)

**How it showed.** With 12,000 streams at the peak, `/v1/health` took 7 s and a receipt 23 s.

**Cause.** Each stream made its own event for each cut, outside every budget, and kept its own backlog.

**Fix.** An event is made once, and a stream keeps only its height. Every stream now pays before it writes, and is charged what it overran. A budget gives up the thread after 10 ms of turns.

**Cost.** A slow follower gets the newest 128 KiB of events, where it got the oldest 100.
