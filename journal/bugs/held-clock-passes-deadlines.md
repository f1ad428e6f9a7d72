# A turn that a full ledger put off could pass another service's deadline

- Ids: none
- Status: fixed before 0.8.0
- Found by: a model tester, trying other inputs of the fixed kinds
- Test: [`HeldClockTest`](../../ledger/state/src/test/java/tollgate/state/HeldClockTest.java)

**Seen.** An agent parked a timer in a full ledger. Once there was room, it read a market's result, and its bet passed `require now() < close`.

**Cause.** The fix for a rent that a full ledger cut short gave the whole turn its old time, in every service that it called.

**Fix.** Only the service whose turn it is sees that time.
