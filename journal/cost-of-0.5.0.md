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

## After the later fixes

The same runs, with `c7dfee02`, which also has the timeouts, the clocks, the limits on members, and the rationing and checking of history. The host was busy during the first run of each.

| | 0.4.0, short receipts | `c7dfee02`, full receipts |
|---|---|---|
| p50, ms | 392, 371, 354 | 428, 383, 385 |
| p99, ms | 536, 469, 443 | 577, 495, 497 |
| Unserved; violations | 0; 0 | 0; 0 |
| The largest validator's peak memory, MiB | 681, 508, 508 | 518, 513, 517 |
| `bench ledger`, a second | 14,801; 25,537; 19,988 | 14,610; 23,021; 22,167 |
| `bench merge`, 300 × 2,000, ms | 341, 287, 312 | 400, 315, 323 |

The wait was longer in each pair of runs, by 26 to 54 ms at the p99. So was the merge, by 10 to 59 ms, though the two ranges overlap.

## The release

The same runs, with `030291b2`. Later commits change only the noticing of copied folders, one rule of the prover, the launcher and tests. The host was busy during the third run of `030291b2`.

| | 0.4.0, short receipts | `030291b2`, full receipts |
|---|---|---|
| p50, ms | 353, 362, 350 | 383, 387, 402 |
| p99, ms | 444, 445, 438 | 493, 498, 541 |
| Unserved; violations | 0; 0 | 0; 0 |
| The largest validator's peak memory, MiB | 702, 512, 511 | 519, 500, 494 |
| `bench ledger`, a second | 26,391; 22,207; 25,652 | 23,014; 22,394; 20,091 |
| `bench merge`, 300 × 2,000, ms | 268, 295, 311 | 305, 287, 330 |
| CPU of a whole run, s | 1,106; 1,071; 1,056 | 1,025; 1,092; 1,118 |

The wait is about 35 ms longer at the median and 55 ms at the p99. The ledger's median rate is 13% lower, and we did not look for the cause.

Two earlier sets agree. With `c82e1099` the p99 was 436, 440, 435 against 499, 501, 502, the ledger's rate 23,145; 24,998; 21,824 against 20,590; 20,026; 21,840, and a run took 5% more CPU.
With `640eaeca`, and a busy host in the second pair, the p99 was 428, 513, 447 against 500, 552, 509, and the ledger's rate 23,783; 16,953; 21,979 against 20,479; 15,830; 21,554.
