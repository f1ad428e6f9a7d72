# A stranger who fills the ledger stops other services' new rows

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`NoRoomTest.aStrangerWhoFillsTheLedgerStopsNoOtherService`](../../ledger/state/src/test/java/tollgate/state/NoRoomTest.java) is expected to fail

**Seen.** A stranger added rows to one service until a small ledger was full. A call that added a row to another then aborted as `no-room`.
[Timers, upgrades and ends that need room](full-ledger-ends-a-standing-payment.md) are put off meanwhile. Only [a rewrite within a row's deposit](full-ledger-aborts-a-rewrite.md) is safe.

**Cause.** All share one capacity, and a service reserves none of it ahead.

**To try.** Let a service buy reserved room, which its freed rows refill. Raise the price without bound near the capacity.

**Why it stays.** The capacity is finite, so some row must be refused, and only a rule for whose can change. These were worked out on paper.

| Way | Why not |
|---|---|
| A reserve in each service's deposit | It covers a few rows, and then the same call aborts. Stored services have paid for none |
| The last sixteenth, shared by what each service holds | It needs each service's size when the ledger fills, and the same quota for purses, accounts and plain calls, or the stranger takes it through those |
| A price that rises near the capacity | Deposits are stored as units of one fixed price. And calls with ceilings or thin purses would be refused in place of these |
