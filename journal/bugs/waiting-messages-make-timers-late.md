# One service's waiting messages cost other services' timers their times

- Ids: `waiting-messages-make-timers-late`
- Status: open
- Found by: `SameOutcomesTest`, with seeds 306 and 310, on rules 9 before their release
- Test: [`SameOutcomesTest.evenIfAServiceHasManyMessagesWaiting`](../../ledger/state/src/test/java/tollgate/state/SameOutcomesTest.java) is expected to fail
- Meanwhile: pass a timer its due time as a parameter, and have a contract with a deadline test `now()` itself

**Seen.** With tiny cuts, timers saw times up to 1,450 ms later than with cuts that hold everything. In seed 306 the porter's timer for 4,600,600 ran at 4,600,800, and so a call of 4,600,700 reached the desk before it. The porter sends no messages. No wallet and no call's fate differed.

This is not [the stated exception](../../docs/promises.md#waiting) of more timers than a cut can fire. The cut found two services due, and had used about 10,000 of the 400,000 ticks of its share for them. Nor did [the simpler rules for funds, twins and keys](../waiting-keeps-its-place.md) cause it: both seeds differ in the same way at 5d75df67, before those.

**Cause.**

1. The broker's timers send to a plain contract. A message is launched in the cut that sends it, but runs only when the plain contracts' clock has reached its time. That clock was about a second behind, and three of the broker's messages were waiting.
2. Three is the test's limit for one payer, so `Machine.isSwamped` had the broker's next timer wait.
3. `TurnOrder.run` then marks the cut as crowded, so that this timer holds nothing back. The mark is one for all services. Every overdue turn that may reach another contract moves on to that cut's time, or to that of its own service's oldest queued call.

Each run was crowded in just one cut, and in this way. With the standard limit of 64 in place of 3, both seeds agree. By reading, a real network needs 64 waiting messages of one service, or 4,096 prompt runs in all, and a stranger's own service would do. That has not been tried.

**Why it stays.**

| Way | Why not |
|---|---|
| Leave the mark out of `TurnOrder.run` | Tried. Seed 306 then agrees, but not 310, where a later call passes the broker's timer and so sets the mark |
| Have later calls wait for such a timer too | By reading, a stranger's service that sends without end could then hold all plain contracts |
| Count no message that waits for the clock | By reading, this limit is what keeps timers from launching messages faster than they run |
| Raise the test's limit | It would only hide the bug |

**To try.** Keep the mark for each line, so that a passed turn costs only those that share a line with it their times. That would spare the porter, though not the broker itself.
