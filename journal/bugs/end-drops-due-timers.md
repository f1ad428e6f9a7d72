# `endAt` drops timers that were due, and a late timer's `endAt` is dropped

- Ids: `plain/end-in-the-past-drops-due-timers`, `ledger/late-renewal-pays-but-service-ends`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`ServiceEndTest.anEndInThePastDropsNoTimerThatWasDue`](../../ledger/state/src/test/java/tollgate/state/ServiceEndTest.java)

**Seen.** A carrier was never paid after `pay() at now(); endAt(deliveredAt)`. After a pause, a lease's timer paid the rent and did not renew.

**Cause.** An end could move into the past, and could not move once the cut's time had reached it.

**Fix.** Under rules 7 an end moves no earlier than the present, and is final only once `on end` has begun.

**Cost.** A call may be refused as `import-retired` while a late timer has yet to renew its service.
