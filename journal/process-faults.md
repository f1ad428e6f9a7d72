# Faults on real processes

The simulator runs the validator's logic, but not its threads, sockets or files. `chaos` covers those: it starts a local
network, sends the freight workload, harms validators in seeded rounds and audits the record.

A round waits until every validator is ready again. Faults on a fixed schedule would be simpler, but a validator that is
still recovering counts as failed, so a schedule can pass the fault limit by accident and then blame the network for
stalling. A rollback restores a copy taken while the validator ran, file by file, as a careless backup would.

| Seed | Validators | Rate, for seconds | Faults | Rounds | Slowest recovery, s | Unserved | Violations |
|---|---|---|---|---|---|---|---|
| 1 | 4 | 200, 60 | all | 7 | 7.0 | 0 | 0 |
| 2 | 7, four regions | 200, 90 | within the limit | 9 | 6.7 | 0 | 0 |
| 3 | 16, four regions | 300, 180 | all | 12 | 15.4 | 0 | 0 |
| 4 | 4, four regions, 2 million purses | 833, 240 | wipe, rollback, kill | 15 | 28.3 | 0 | 0 |

None of these found a bug, though plain overload did fail an audit: see `peers.md`. In the last, three wiped validators whose logs were read fetched a snapshot in 3 to 5 s, voted
10 to 11 s after they started, and served after 14 to 27 s.

Two things were checked apart. On a full disk (a 1 MB tmpfs) a validator halted with the file's name and the cause, and
was ready 2 s after a restart with room. A second process on the same data was refused.

A killed process keeps its page cache, so nothing here tests fsync.
