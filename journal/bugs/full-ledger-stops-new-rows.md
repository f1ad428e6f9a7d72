# A stranger who fills the ledger stops other services' new rows

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`NoRoomTest.aStrangerWhoFillsTheLedgerStopsNoOtherService`](../../ledger/state/src/test/java/tollgate/state/NoRoomTest.java) is expected to fail

**Seen.** A stranger added rows to one service until a small ledger was full. A call that added a row to another then aborted as `no-room`.
[Timers, upgrades and ends that need room](full-ledger-ends-a-standing-payment.md) are put off meanwhile. Only [a rewrite within a row's deposit](full-ledger-aborts-a-rewrite.md) is safe.

**Cause.** All share one capacity, and a service reserves none of it ahead.

**To try.** Let a service buy reserved room, which its freed rows refill. Raise the price without bound near the capacity.
