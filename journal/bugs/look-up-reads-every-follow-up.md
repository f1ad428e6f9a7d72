# Looking up a service's id reads every cut in which its timers fired

- Ids: `api/look-up-reads-every-follow-up`
- Status: fixed
- Found by: a model tester, on real processes
- Test: [`ShelfTest.aLookUpReadsNoFollowUpsThatItDoesNotShow`](../../network/validator/src/test/java/tollgate/validator/history/ShelfTest.java)

**Seen.** One look-up read 13, 25 and 37 MB after 40, 80 and 120 large cuts. It is free, and runs on the worker that also writes history and snapshots.

**Cause.** By reading, `Lookups` keeps 64 follow-ups, but opens every height on its way to the first receipt. Resending the deployment makes the same search.

**Fix.** Once the follow-ups are full, the final receipt is sought from the oldest height. That passes only the run's own `running` receipts, which its fuel bounds. A resent deployment makes the same search.

**Cost.** None.
