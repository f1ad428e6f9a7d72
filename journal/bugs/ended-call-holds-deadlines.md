# A call to an upgradable contract holds its publisher's timers after it has ended

- Ids: `break-machine3/ended-call-holds-deadlines`
- Status: fixed
- Found by: a model tester
- Test: [`DeadlineTest.aRunThatHasEndedHoldsNoneOfThatPublishersTimers`](../../calculus/machine/src/test/java/tollgate/machine/DeadlineTest.java)

**How it showed.** A timer of an unrelated program fired 9.4 s late on an idle network. It was in rules 5 only, before their release.

**Cause.** A publisher's key in the index of importers is negative, and the removal scanned from 0. So those entries also stayed for ever.

**Fix.** It scans from the least number.

**Cost.** None.
