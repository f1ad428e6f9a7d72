# What the fixes of 0.5.0 cost

Release 0.4.0 (`c0b9f10f`) and `db24ab92` ran in turn, three times each, on one machine of 32 virtual cores (AMD EPYC). That commit has the first fixes of each kind, but not those to timeouts and clocks.
A devnet of 16 validators in four regions, with 2 million purses, took 833 deployments a second for 12 s, and then for the 20 s that were measured and audited. Each load had a new seed.

| | 0.4.0, short receipts | `db24ab92`, full receipts |
|---|---|---|
| p50, ms | 345, 348, 376 | 393, 389, 386 |
| p99, ms | 443, 441, 485 | 521, 504, 499 |
| Unserved; violations | 0; 0 | 0; 0 |
| The largest validator's peak memory, MiB | 689, 497, 535 | 509, 508, 492 |
| `bench ledger`, a second | 23,292; 22,726; 20,414 | 22,356; 24,451; 24,265 |
| `bench merge`, 300 × 2,000, ms | 298, 404, 324 | 302, 296, 275 |

The wait is longer by about 40 ms at the median and 60 ms at the p99. That is near what the full receipt [cost before](short-receipts.md), but the two forms were not run on one build, so the rest is not told apart from it.
Rate and memory do not differ by more than the runs of one build do. Each bug's file has what its own fix costs in availability.
