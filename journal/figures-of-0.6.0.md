# The one-machine figures of 0.6.0

Every run of `c85f6f3f` that was made for the release's figures, the failed ones too. 0.5.0 is `96d34575`, and the first version `931302b`. Waits are p50 / p99 in ms, and **bold misses its target**.

## Method

Four pinned validators with the regions' delays, 2 million purses, default options and full receipts, by the functions of [`tools/stages --no-profile`](../tools/load/README.md#the-cost-of-a-deployment-by-stage).
Each run had a new seed, 60 s of warming and 120 s measured. Its audit was clean unless its row says otherwise. 0.5.0 ran under the new load and audit, and the first version under its own.

A, B and C were rented machines of 32 virtual cores: AMD EPYC, family 25, with no AVX-512.

| Machine | What ran at once | Lost to the host |
|---|---|---|
| A | Three networks on separate cores, and one `bench`. Builds took turns on the same cores | Under 0.1% |
| B | One network | Under 0.1% |
| C | Three networks, and at first one `bench` | 0.1%, but 3% in the runs marked † |

On A, the first runs at 5,500 and 8,000 failed together, and no later one of this build did. **The cause is not known.** We guessed at memory that the virtual machine had never touched, so on B and C another process touched 80 GiB once beforehand.
The guess was not tested, and a user's fresh machine gets no such help.

## The rate on one core, on A

| Build | Load | Seed | Wait | Worst region's p99 | Unserved | µs | Warm-up's p99 |
|---|---|---|---|---|---|---|---|
| New | Plain, 5,500 | 547311638 | 760 / **17,213** | 25,165 | 2,765 | 164 | 11,622 |
| 0.5.0 | The same, of which it carried 4,330 | 478343472 | 2,284 / never | never | 118,310 | 227 | never |
| New | Plain, 5,500 | 90956308 | 471 / 664 | 698 | 0 | 147 | 798 |
| New | Plain, 5,500 | 697022706 | 491 / 721 | 747 | 0 | 149 | 1,059 |
| New | Services, 8,000 | 1024324613 | 811 / **18,467** | 26,824 | 4,692 | 115 | 8,731 |
| New | Services, 8,000 | 711075104 | 458 / 635 | 672 | 0 | 102 | 5,866 |
| New | Services, 8,000. Our time limit cut the audit short | 759397231 | 436 / 576 | 592 | 0 | 100 | 908 |
| New | Services, 7,200, half on ten purses | 837463623 | 419 / 640 | 682 | 0 | 103 | 524 |
| New | Services, 7,200, half on one service | 1028243535 | 448 / 589 | 611 | 0 | 111 | 1,215 |

The limits were not searched, so ratios are to 8,000 and 5,500.

## The peak of 833, plain, on A

| Build | Seed | Wait | Worst region's p99 | Worst second's p99 | Share of a core | Bytes written |
|---|---|---|---|---|---|---|
| New | 19874219 | 376 / 455 | 463 | 498 | **0.42 to 0.44** | 1,995 |
| 0.5.0 | 594895799 | 367 / 483 | 501 | 815 | 0.55 to 0.56 | 7,031 |
| New | 183961596 | 373 / 451 | 456 | 573 | **0.39 to 0.41** | 1,998 |
| 0.5.0 | 631263833 | 368 / 490 | 515 | 771 | 0.56 to 0.57 | 7,002 |
| New | 407041761 | 371 / 444 | 450 | 473 | **0.37 to 0.40** | 1,997 |
| The first, beside that last run | 784501495 | 383 / 475 | | | 0.43 | 3,258 |

Two minutes are less than a rotation of the store, which [added about 355 bytes](logging-changes.md) in an earlier build.

## Six cores, services, on B

| Rate | Seed | Wait | Worst region's p99 | Worst second's p99 | µs | Most memory, MiB |
|---|---|---|---|---|---|---|
| 30,000 | 933545074 | 460 / 600 | 667 | 927 | 85 | 5,203 |
| 34,000 | 506676353 | 498 / 867 | 1,004 | 1,620 | 89 | 6,948 |

None went unserved. No higher rate was tried.

## Full size, on C

20 million purses, and a million openings. One network was filled for each kind of contract, and restarted for each run with its files dropped from the page cache. That cache was not limited, even for 1 GiB.
The runs at 833 are the first five minutes after the validators were ready, with no warming. "Start" includes dropping the files.

| Load, memory | Seed | Start, s | Wait | Worst region's p99 | Worst second's p99 | Most memory, MiB | Bytes written |
|---|---|---|---|---|---|---|---|
| Services, 6,400, 8 GiB | 672595417 | 24 | 466 / 839 | 1,026 | 2,315 | 5,778 | 3,999 |
| Plain, 833, 4 GiB | 642004167 | 96 | 376 / 560 | 614 | 1,707 | 3,306 | 9,314 |
| Services, 833, 1 GiB † | 205260210 | 62 | 399 / 644 | 682 | 1,892 | 952 | 25,848 |
| Plain, 833, 1 GiB † | | | **No result** | | | | |

None went unserved in the first three. The last had not ended its 300 s of load when we stopped it after 430 s. So it took about two minutes or more to start, or hung. Its logs were not kept.

## Surges, on C

By `tools/surge`. The floods are 10,000 hostile a second beside the plain peak, one after another on one network, with seed 826780966.

| Flood | Sent | The worst second's p99 |
|---|---|---|
| The default mix | 100% | **1,619** |
| From one key | 100% | **877** |
| At one validator | 60% | 682 |
| Valid payments | 100% | **1,326** |
| Valid large programs and long runs | 100% | **1,894** |

Plain at 27,500 for 60 s †, with seed 276348525, carried **2,890** a second. The p99 of the seconds afterwards was never, 2,543, 722, 573 and 518, against at worst 578 before. So the usual wait was back in the fourth second. A later second had 692.
Services at 40,000 were run too, but our script cut the result and the audit from its output. **There is no figure.**

## One core alone

| | New | 0.5.0 | Where |
|---|---|---|---|
| `bench merge`, 300 blocks of 2,000, ms | **407, 329, 308** | 302, 306, 326 | A, in turn, with seeds 747713, 383966 and 197972. All agreed with the oracle |
| `bench check`, ns a byte | **33.2**, 32.6, 31.8 | 33.3, 50.3, 33.7 | A, in turn |
| `bench dearest --mutants 0`, ms in one cut | 136 | 180 | C, in turn |
| The same with `--cold` | 122 | 83 | Both at once on a very busy machine, with the default seed. On A it had not ended after 640 s |

The new build has 67 specimens, and 0.5.0 has 51.

## Against BFT-SMaRt

Four replicas, each on one of the same four cores, on loopback with no delays, in turn. The machine (family 26) had a load average of 85 to 359, and **the clients shared their cores with another test**, so both systems' figures are low.
BFT-SMaRt is set up as in [the earlier races](peers.md), and measured over the last 30 s of 65. "Batches" makes it wait up to 50 ms for 128 requests, where it otherwise orders about six at a time.

| In this order | A second | p99 | Audit |
|---|---|---|---|
| BFT-SMaRt, 400 clients, batches | 2,382 | 887 | |
| Tollgate, services at 9,000 | 7,888 | **never**: 11% unserved | Cut short |
| BFT-SMaRt, 200 clients | 2,497 | 260 | |
| Tollgate, services at 7,000 | 7,023 | 960 | Cut short |
| BFT-SMaRt, 280 clients, batches | 2,297 | 426 | |
| Tollgate, services at 6,000, with its generator moved to other shared cores during the run | 6,005 | 363 | Clean |

Tollgate's generator was late in its first two runs. An hour earlier, with its clients on two cores of their own, BFT-SMaRt did better: 3,196 at a p99 of 178 with 200 clients, and 3,796 at 710 with 400 and batches.
With 800, 1,200 (batches) and 2,000 clients it gave 2,906, 2,973 and 3,258, all at a p99 over 1.5 s.
So services carry **2.8 times** as much in turn, and **1.8 times** its best run. By the one audited run, that is 2.4 and 1.6. The aim of three is missed. Plain contracts were not raced.

## The two missing figures

Both ran once more, side by side on a fourth machine whose memory no one had touched. Their audits were clean.

| Run | Seed | Seen |
|---|---|---|
| Full size, plain, 833 in 1 GiB, for 120 s | 1011126889 | Ready in 68 s. 397 / **2,532**, with none unserved, in at most 962 MiB. The first seconds' p99s were 5,749, 5,163, 4,091, 3,845, 1,712 and 924, and from the ninth at most 517 |
| Services at 40,000 for 60 s, beside that network's fill | 759867870 | It carried **5,312** a second. The next seconds' p99s were never, 692, 583 and 514, against 447 before |

The first try's slow start or hang did not come again, and is not explained.
