# Followers from the oldest height skipped an archive that was crowded

- Ids: `break-door/crowded-archive-is-skipped`
- Status: fixed
- Found by: a model tester, on four validators with no fault
- Test: [`HistoryTest.anArchiveThatIsCrowdedIsAskedAgainAndIsNotTakenToHavePruned`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), [`liars.test.ts`](../../clients/typescript/test/liars.test.ts)

**How it showed.** Of 2,000 Java followers from `0.0`, 811 lost all their old payments in silence. One `busy` did the same to a single follower.

**Cause.** Once over a third had said `pruned` and no request was open, a read ended as `pruned`, though the archive had only timed out or said `busy`. The follower then began where the others had receipts.

**Fix.** A page of history does not end as `pruned` while a validator that is up has yet to answer it. That one is asked again, and when patience runs out the read fails as `not-ready`. Up means that it said `busy`, or has answered anything in the last 30 s.

On real validators none of 3,000 followers then skipped anything: 855 got all, and the rest were told `not-ready`, and must call again.

**Cost.** A client cannot tell a crowded archive from a liar who acts one. So one liar can now hold up a follower that starts below what any honest validator keeps, and keep `pruned` from it. That follower is told so, and loses nothing; it goes on if it is given a height that is kept.
A validator that has just died holds such a read up for 30 s.

**What remained.** A liar who played an archive while the true one was crowded [was still believed](liar-passes-a-crowded-archive.md).
