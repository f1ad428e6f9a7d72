# Three leads on the operators' tools were no bugs

- Ids: none
- Status: not a bug
- Found by: model testers and a model developer
- Test: none

Each was tried on real processes, under a recorded load that was checked afterwards.

| Lead | Tried | Seen |
|---|---|---|
| A file system that is really full | Four validators, each on a tmpfs with its key. Ten rounds out of bytes or inodes: on one or all, during handovers, on a wiped disk, and starting while full | Each halts with 70 or refuses to start, and goes on once there is room. No disk counted as lost but the wiped. 1,080 receipts, none lost |
| Two changes of committee took 68 s | Four pairs of changes on five validators, with one paused | 39 to 50 s a pair, while receipts flowed. Each command asks every validator for handovers, since any one may hide them, and waits about 5 s for the paused one: three times for a change |
| No command withdraws a `recover` | Given by mistake to one of four, twice, and to two | One comes back by a wipe, or by any ordinary change. Two stall the network until the recovery is finished. No receipt was lost |

A withdrawal would be unsafe. In a recovery, lost disks vote again on the promise that no running process remembers their old votes. A validator that went back with those certificates would join processes that do.
