# A rebuilt archive validator says ready without its receipts while the other archive is silent

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`BackfillTest.aNamedSourceIsWaitedForUntilItAnswers`](../../network/validator/src/test/java/tollgate/validator/history/BackfillTest.java)

**Seen.** Two archives, a validator and a follower, named each other. The validator's disk was replaced while the follower was paused. It said `ready` without 87 of 163 heights. Replacing the follower's disk then lost those receipts.

**Cause.** By reading, `Detour` passes a source's silence on to a peer, and `Denials` counts only members, so `Backfill` gives the gap up.

**Fix.** An archive that votes asks its named sources as it asks former members, and gives no gap up until each has denied it.

**Cost.** While a named source is down, an archive with a new gap is not ready.
