# A small timer had the large one beside it written again

- Ids: `ledger/small-timers-beside-large-ones-kill-validators`
- Status: fixed
- Found by: a model tester
- Test: [`ServiceWorkTest.smallTimersLeaveTheLargeOnesBesideThemAlone`](../../ledger/state/src/test/java/tollgate/state/ServiceWorkTest.java)

**Seen.** Three calls ran every validator of 1 GiB out of heap.

**Cause.** A large entry had a leaf to itself. A small key that fell there split it, for the price of the small one.

**Fix.** Under rules 7 a value over 960 bytes has a record of its own. Only charging for the split would have let a stranger make another's call fail, by placing large timers. Values that rules 6 left move out when their leaf splits, and a call that would move over about 16 MB aborts as `work-limit`. Rules 6 cannot be mended, since the leaves are hashed state.

**Cost.** One more record and read for each large value.
