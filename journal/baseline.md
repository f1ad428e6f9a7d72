# The baseline

The first commit that carried the main job: tag `baseline`, `931302be2c4a2db220bf28c606e9953f7290155b`.

16 validators on one machine (32 virtual cores of an AMD EPYC, shared with builds and tests at a load average of about
60), with the reference delays, 2 million purses and fsync on.

    ./tollgate devnet up --dir net --validators 16 --purses 2000000 --regions four
    ./tollgate load --dir net --rate 833 --seconds 60 --warm-up 15 --seed 101 --history run.rec
    ./tollgate audit --dir net --history run.rec

| Run | Sent | Unserved | p50 ms | p99 ms | Worst region's p99 | Audit |
|---|---|---|---|---|---|---|
| 60 s at 833 a second, seed 101 | 49,980 | 0 | 437 | 535 | 544 (asia) | clean |
| The 15 s of warm-up before it | 12,495 | 0 | 542 | 1,111 | | clean |
| 45 s, seed 102; all of us-east and one more killed after about 25 s | 37,485 | 0 | 511 | 1,068 | 1,098 (europe) | clean |

After the kill, the longest time with no receipt was 947 ms. A validator used 60 to 67% of a core and 524 MiB. Of that
core, 35 points were the loop (half of it verifying certificates), 19 the JIT compiler, 8 block checks and 6 execution.
Young collections paused it for 23 ms, about once a second.
