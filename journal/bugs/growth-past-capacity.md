# Timers and plain calls can grow the ledger past its capacity, and plain output costs no steps

- Ids: K32
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`CutSharesTest.aTimerThatAStackPaysForAddsNoRowsPastTheCapacity`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail

**Seen.** Timers and plain calls can grow the ledger past its capacity. Plain output costs no steps, and can write 5 MB of history a second.

**Cause.** Only a signed call is tested against the capacity. A timer that a stack pays for takes new room at each turn, with its deposit. See [journal/bugs/calls-pass-capacity.md](calls-pass-capacity.md), [journal/bugs/receipt-bytes-unmetered.md](receipt-bytes-unmetered.md).

**Not built.** Such a timer could take its `else` on a full ledger, but then a stranger who fills it ends any standing payment. It could wait, but its service's later timers, which may free room, would wait with it.
