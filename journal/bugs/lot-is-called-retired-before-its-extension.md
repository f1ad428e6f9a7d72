# A bid was refused by a lot that another service's timer was about to extend

- Ids: none
- Status: fixed
- Found by: a model tester, by reading rules 9 before their release
- Test: [`TimersInLineTest.aLotIsNotCalledRetiredWhileAnotherServicesTimerMayExtendIt`](../../ledger/state/src/test/java/tollgate/state/TimersInLineTest.java)

**Seen.** A keeper's timer was to extend a lot a second before its end, and waited behind a flood on another of the keeper's imports. A bid after the first end was refused as `import-retired`, and the lot then went on.

**Cause.** The merge took an end for certain if neither a queued call nor the service's own timers could move it.

**Fix.** The merge refuses only once the end has run. Until then the call's turn decides, after all that is before it.
