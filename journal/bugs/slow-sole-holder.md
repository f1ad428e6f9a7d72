# Old receipts that only a slow peer or leaver has are never fetched

- Ids: none
- Status: fixed
- Found by: two model testers, by reading
- Test: [`BackfillTest.aGapIsFilledFromASlowSoleHolderWhileOthersDenyInTime`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java), [`BackfillTest.anArchiveWaitsForALeaverBehindTheSlowestLinks`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**How it showed.** In the simulator, with the holder 1.4 s away and two peers that deny in 0.8 s, the gap was never filled. Most other delays passed by luck, since a late answer met a later request.

**Cause.** The timeout [grew](slow-links-never-fetch.md) only after several silences in a row, and any denial ended the row. A leaver's API had a fixed 2 s.

**Fix.** The wait for a height doubles, up to 24 s, each time that a peer answers for it too late. So the silent do not stretch it, and a liar only while no one else serves that height.
An archive gives a leaver 24 s, and so does anyone whom that leaver has served. A request for handovers gets its whole 10 s.

**Cost.** Each batch from such a holder first times out. Each leaver whose machine drops packets costs an archive 24 s a round, while no member has what it seeks.
