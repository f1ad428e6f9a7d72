# Timers and plain calls can grow the ledger past its capacity, and plain output costs no steps

- Ids: K32
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: [`CutSharesTest.aTimerThatAStackPaysForAddsNoRowsPastTheCapacity`](../../ledger/state/src/test/java/tollgate/state/CutSharesTest.java) is expected to fail

**Seen.** Timers and plain calls can grow the ledger past its capacity. Plain output costs no steps, and can write 5 MB of history a second.

**Cause.** Only a signed call is tested against the capacity. A timer that a stack pays for takes new room at each turn, with its deposit. See [journal/bugs/calls-pass-capacity.md](calls-pass-capacity.md), [journal/bugs/receipt-bytes-unmetered.md](receipt-bytes-unmetered.md).

**Not built.** Such a timer could take its `else` on a full ledger, but then a stranger who fills it ends any standing payment. It could wait, but its service's later timers, which may free room, would wait with it.

**Perhaps the same.** With `-Dtollgate.seeds=3`, `RandomHistoriesTest.howeverWorkIsCarriedNoEscrowIsStranded` fails at seeds 1 and 2, on 0.6.0 and 0.7.0 alike: 2,162,624 and 2,173,120 bytes are kept, of a capacity of 2,097,152. [The tape recorder hid it](tape-recorder-printed-failures.md). It is not traced.
