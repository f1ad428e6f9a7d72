# Further figures

**Problem.** The page on performance had grown to 2,300 words, with several figures for one row and the targets of earlier releases. It now keeps [the newest figure for each main row](../docs/performance.md).
These are the other rows, as they stood, with the targets of their time. Waits are in ms, with short receipts unless a row says otherwise; at `f1a39f0` and `f827502d` the form was not recorded.

"Cluster" is 300 validators on 40 machines at `a0ece5b4`, with one machine of 8 validators down and Asia as a remote region. A busy machine's times can be twice a quiet one's. A rolling restart was not timed on real processes.

| | Target | Measured | Where |
|---|---|---|---|
| The peak for 10 minutes: p50, p99 | 360, 450 | **384, 607**. The worst region's p99 was 645. None unserved, and audited | cluster |
| The same on 16 validators | | p50 352, 355, 352; p99 440, 444, 434 | one machine, `0fc48bb9` |
| The same with full receipts, for 20 s | | p50 383, 387, 402; p99 493, 498, 541 | one machine, `030291b2` |
| A validator's CPU at the peak | 0.25 core | 0.36 to 0.52, by machine | cluster |
| 97 killed: p99 at first, and later | 750 | 1,010, then 830 | cluster, `10908b19` |
| A leader that runs 50 ms in every 900: replaced after | 2 s | 0.44 s, met | one machine, 24 validators |
| An even split ends: back to the usual wait | 4 s | About 3 s | simulation |
| Company purses overspent from four regions | 1.3× the quiet p99 | 1.12×; 1.31× at `10908b19` | cluster |
| One payer sends 833 a second more | 1.3× | 1.23×, met | cluster, `f1a39f0` |
| 83 new programs and 25 payouts of 500 rows a second | 2×, none unserved | 2.0×, none unserved. The payouts' p99 is 1,487 | cluster |
| 10,000 event streams: p99 lag | 250 | 89, met. If all follow one purse, 270 to 384 | busy machine |
| Highest rate with p99 ≤ 1 s | 5,000 | 2,000 for 120 s (p99 759). At 2,600 it is 1,515 (`10908b19`) | cluster |
| 100 validators of 4 cores: p99 | | 855 at 4,000 a second, 1,108 at 6,000, 1,489 at 10,000 and 23 s at 12,500 | `f827502d` |
| Against BFT-SMaRt, 4 replicas on 8 cores | 2× | 5,500 a second against 4,249, 4,150 and 4,816 | `61d9d924` |
| The same, 16 replicas | 2× | 1,200 (p99 0.6 to 2.3 s) against 278, 723 and 507 (p99 2 to 12 s) | `61d9d924` |
| Merge, run and state hash, one core | 50,000 a second | 21,430, 22,316, 20,901 | one machine, `0fc48bb9` |
| The same on 1, 2, 4 and 8 threads | | Freight 20,317, 22,974, 24,025, 23,275. Payments 25,639, 34,248, 42,270, 46,660 | busy machine |
| The dearest cut known: time, receipts | 100, 8 MiB | 96 on a large, cold state, and 123 on a small one; 0.99 MB | busy machine, CPU time, file in the page cache |
| A million timers that fall due together | A quarter of a core | 22%, met | busy machine |

Filling the large ledger at 1,150 a second left none unserved, and at 1,400 about 1,900. On one machine, two liars that led in a row stopped receipts for 4.7 s.
At `5d849acb` a deployment took 105 to 108 µs with services at 8,000 a second, and 153 to 154 µs in plain at 5,500.

| Figures | Command | All runs |
|---|---|---|
| The clusters, and against release 0.3.0 (`15bfff0`) | As above | [real machines](real-machines.md), [the store](state-on-disk.md) |
| One machine | `tools/measure trouble`, `shapes`, `floods`, `overload`, `wipe` or `region` | [the wait](the-wait.md), [admission](admission.md) |
| Merge, checker, ledger, dearest cut | `tollgate bench merge --blocks 300 --per-block 2000`, `bench check --bytes N`, `bench ledger`, `bench dearest --cold` | [roofline](roofline.md), [bounded cuts](bounded-cuts.md) |
| BFT-SMaRt | Its own throughput benchmark, with signed requests | [peers](peers.md) |
| Other designs, and simulated cores | `tools/forecast` | [scale](scale.md), [strain](strain.md) |
