# Four tests of 0.6.0 were weaker than those that they replaced

- Ids: K60
- Status: fixed
- Found by: a model, reading the records of 0.6.0
- Test: [`FloodTest`](../../tools/sim/src/test/java/tollgate/sim/stories/FloodTest.java), [`ChangingCommitteeTest`](../../tools/sim/src/test/java/tollgate/sim/stories/ChangingCommitteeTest.java), [`ManualTest`](../../tools/cli/src/test/java/tollgate/cli/user/ManualTest.java)

| Test | What it had lost | Now |
|---|---|---|
| The flood of draws of an asset | A real asset, and that its eight holders are let in meanwhile | Restored, beside its replacement |
| Slow handovers | Jobs were slow until the next ledger opened. Since a running validator keeps its ledger, the move was saved at full speed | Bulk jobs stay slow until the move is on disk |
| The manual's plain code that reads a view | It ran only with no service, and so only its `else` | It also reads the buyer of a ticket on a devnet |
| The tutorial | That over 15 commands were found and typed | Restored |

**What failed.** Slowing every worker until the move was on disk gave silences of 2.6 s at 250 ms a job, and 14.5 s at 500. That slows each vote and cut of the new epoch too, which the test of 0.5.0 never did. So it tests a slow machine, and not a slow move.

The same record says that many tests of 0.6.0 were never seen failing, and that five old scripts passed only on repeat. It names none of them, and they were not gone through.
