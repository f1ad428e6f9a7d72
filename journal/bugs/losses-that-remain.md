# A few ways to lose a deadline or lock money remain

- Ids: none
- Status: open
- Found by: model testers, trying other inputs of the fixed kinds
- Test: none
- Meanwhile: see each row

| What | Meanwhile |
|---|---|
| A plain call that loops for long, and then sends on an open name such as `@"confirm"`, can lose to a deadline that it was accepted before. The merge looks only at imports | Import the name, or send first |
| A stored service whose `endAt` moves its end before a timer drops that timer | Deploy it again |
| In a full ledger, a call that writes an old row of a table that has gained columns can abort. Timers and ends still run | Call again once there is room |
