# Timers and plain calls can grow the ledger past its capacity, and plain output costs no steps

- Ids: K32
- Status: open
- Found by: a model, reading the records of 0.6.0
- Test: none yet

**Seen.** Timers and plain calls can grow the ledger past its capacity. Plain output costs no steps, and can write 5 MB of history a second.

**Cause.** Not traced beyond the earlier record. See [journal/bugs/calls-pass-capacity.md](calls-pass-capacity.md), [journal/bugs/receipt-bytes-unmetered.md](receipt-bytes-unmetered.md).
