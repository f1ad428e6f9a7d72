# A few small deployments stalled every validator for ten seconds

- Ids: `contracts/deadline-search-stalls-cuts`, `contracts/timer-walks-its-else-unmetered`, `contracts/outlet-analysis-is-quadratic`
- Status: fixed
- Found by: a model tester, on real validators of 0.8.0
- Test: [`UnmeteredWorkTest`](../../ledger/state/src/test/java/tollgate/state/UnmeteredWorkTest.java), which holds what a cut allocates to its ticks

Each was work that depends on a program alone, and was done again for every use of it.

| Seen | Cause | Fix |
|---|---|---|
| 250 calls that were refused, and so free | The search for deadlines hashed each listener's open names for each arity and each call | `Declarations` hashes a program's names and their types once for a merge |
| 600 calls of a program with two large open names | So did the test of their types, which also compared whole names in three sorted sets | The same, and those sets hold digests |
| Eight calls that each set 900 timers | Each timer walked its whole `else`, twice | `OwedElse` finds the locals and steps of all places in one walk, also where they are nested |
| 36 programs of 64 KB | A computed name was compared with the forms that are heard once for each send | Once for each definition |

No result changes, so rules 8 have the fixes too. [The benchmark](../growing-a-cut.md) has the times.
