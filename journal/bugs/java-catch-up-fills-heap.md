# A Java follower that caught up kept every page, and ran out of heap

- Ids: `exchange4/java-catch-up-fills-heap`
- Status: fixed
- Found by: a model tester, on a devnet with no fault
- Test: [`HistoryTest.aPageThatWasHandedOverIsNotKeptForTheRestOfItsWait`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java)

**How it showed.** Catching up 60,000 deposits with a `waitMs` of 30 s held 240 MiB. In a heap of 128 MiB the client's thread died, and `news` never returned.

**Cause.** Each request had a timer for when it would be overdue, which held the read and its pages. Only the read's own deadline was cancelled when it ended.

**Fix.** A read cancels all its timers. It costs nothing.
