# A liar who stays busy holds up a reader who starts below what anyone keeps

- Ids: K23
- Status: no fix
- Found by: a model developer, as the cost of [another fix](crowded-archive-is-skipped.md)
- Test: [`HistoryTest.aLiarWhoStaysBusyDoesNotHoldUpAFollowerOfAllThatIsKept`](../../clients/java/src/test/java/tollgate/client/HistoryTest.java), marked as expected to fail
- Exposed: followers from `0.0` or a pruned height, and readers at the end of a history, while a validator lies, or is up and not ready
- Meanwhile: start from what validators keep: the cursor is `retainedFromHeight` in `/v1/status`, less one. Nothing is missed in silence

**How it shows.** Three validators have pruned, and the fourth answers `busy` to every page. The read ends as `not-ready`, each time. It should say `pruned`, or from `0.0` go on where the three have receipts.

**Why there is no fix.** An honest archive in a crowd gives the same answers, for as long as the crowd lasts. A client that gives up on the liar after any time also gives up on that archive, and then [loses its receipts in silence](crowded-archive-is-skipped.md).
Nothing certified says who is an archive, and a liar could be one. So we chose the error.

To list the archives in the committee's file, and wait only for those, would skip every archive that is not listed. See [the one rule](../who-has-it.md).

**An honest validator can do the same.** One that says `not-ready` or `internal` [is waited for too](archive-not-ready-is-skipped.md), for as long as it is catching up, filling or broken. To stop it ends that after 30 s.

**Wider since 0.7.0.** `behind` counts as `busy` does, and single reads also end as `not-ready`. Otherwise an honest archive that is starting would be passed over.
