# Sealing a cut behind the next

**Problem.** When cuts wait, the thread that runs them is a validator's limit. On two cores at 8,000 calls a second it took 39 µs a call. About 10 of those went to work that the next cut does not need: writing and hashing both trees, encoding receipts, and the log.

**Design.** A cut now has two parts.

| Part | Does | Leaves |
|---|---|---|
| Run | The merge, the calls, receipts as objects, and new balances | `Writes`: its records and balances, outside the tree |
| Seal | Encodes and hashes the receipts, writes and hashes the tree, logs, and makes the checkpoint | The cut's result. Snapshots and held heights are taken here |

- Up to four large cuts that wait together go to the worker as one job, and an assistant seals each while the next runs. The job ends sealed. So no question, proof, leap or restore ever meets a cut in flight, and none of them changed. A cut that may switch the rules or end an epoch goes alone. With no cut waiting, or on one core, the same thread seals at once.
- The next cut reads the last one's keys from its `Writes`, and all others by a `Glance`, which locks one page at a time and loads nothing. Where a node is only on the disk it waits for the seal. So a cold ledger gains little.
- A seal is done once, by whichever thread comes first. An assistant that never gets a core holds nothing up.
- Nothing is saved or told before the seal, so a crash only runs the cut again. Each seal checks that every purse held what the cut read.

**Measured.** A ledger alone, on the freight workload's services with 2 million purses. The variants took turns in one process, on a machine that was busy with other work. Times are µs for a deployment. All variants of one build had the same checkpoints.

| Change, by itself | Elapsed: before, after | All threads' CPU |
|---|---|---|
| Rules 8 against 0.7.0, one thread | 30.4, 33.2 | The same |
| Deferring writes, one thread | 33.2, 33.6 | The same |
| Sealing behind, two threads, cuts of 1,000 | 23.8, 21.0 | 31.4, 31.5 |
| The same, four threads | 20.9, 18.5 | 32.6, 32.4 |
| Trims, one thread | 38.0, 35.4 | The same |

Each is one run, so only the figures within a row compare. The trims were measured together: no sets for a receipt that already names everyone, balances added up in place, and entries fetched in batches before they are judged fit.

**It saves no CPU.** Two cores are full at about 15,000 a second, of which this thread is a third, so it helps only where a core is spare.

**On real validators** of two cores, both runs overloaded. With services at 15,000 a second, a quarter of the worker's time was in such rows. With plain contracts at 11,000 it was 6%, on two validators that had to agree on every cut. The second audit was clean, and the first was once [its own fault](bugs/audit-takes-queued-for-run.md) was fixed. Neither has a run without rows beside it, so the gain in a network's rate is not measured. Nor is the cost: a question can now wait behind five cuts in place of two.

**Tests.** `GlanceTest` fails without the page's lock, and `SealingTest` without the last cut's balances. `CutsInARowTest` takes rows through a crash and a handover.

**Options that were not built.**

| Option | Why not |
|---|---|
| Read from a view while the writer copies what it changes | It copies a page and a path for each key, in every cut |
| One lock for the tree | Calls read every few microseconds, and each would wait for a batch |
| A worker of its own for seals | The last cut of each job would overlap too. But answers could overtake results, and a dropped ledger could still append to the log while the next one opens |
| The door's questions on another thread | They also need the judged ids and the queues. They took 3 µs for each of a validator's own submissions, which in a large committee are few. A third of that was hashing that no one needed, and is gone. But a submission still waits for the cut that is running |
| Answers from the receipt's first bytes | The tree and the history already share them. Encoding again costs 1.7 µs, for a validator's own submissions only |

**What is left** is flat. Calls and timers take 10 µs of the run's 24, the intake 5, the merge 2, and no method over 3% of the whole.
