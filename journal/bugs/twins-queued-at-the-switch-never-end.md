# Twins that rules 8 queued never end after the switch

- Ids: `twins-queued-at-the-switch-never-end`
- Status: fixed
- Found by: a model tester, on rules 9 before their release
- Test: [`BareIdsTest.ofTwinsThatWaitInALineOneRunsThoughRules8QueuedThem`](../../ledger/state/src/test/java/tollgate/state/BareIdsTest.java)

**Seen.** Two twins were queued behind heavy calls when a network switched. Neither ever got a final receipt, and their earmark blocked the account's later payments.

**Cause.** A twin was delayed if the merge had *examined* another. The delayed one was examined first in the next cut, stood behind its twin, and so had that one delayed. They changed places for ever.

**Fix.** A twin is delayed only if the merge has *accepted* another, and [only running spends the bare id](twin-of-a-queued-call-is-called-paid.md).
