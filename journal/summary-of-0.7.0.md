# The figures that release 0.7.0 published

This was its page on performance. [Today's](../docs/performance.md) has only what was measured on the present release.

A **wait** runs from a deployment's scheduled moment to its verified, full receipt. The load is [the freight workload](../tools/load/README.md): 40,000 users and 2 million purses, with default options and fsync on.
Its **peak** is 833 deployments a second. Four regions are 78 to 237 ms apart, by round trip. Times are in ms, each figure is one run, and **bold misses its target**.

The first section is for release 0.7.0. **All others are for 0.6.0,** at commit `c85f6f3f`, and have not been repeated. Those marked † are for `826e894c`, whose clients retry elsewhere. Every run had a clean audit unless its row says otherwise.

| Where | Hardware, all AMD EPYC | Every run |
|---|---|---|
| 300 | 300 validators on virtual machines of 4 cores, whose speeds vary twofold. Their hosts took a few percent of most machines' time, and up to 55% | [In the journal](300-validators.md) |
| 4 | 4 validators pinned to cores of one machine, with the delays imitated. Up to three such networks ran side by side | [In the journal](figures-of-0.6.0.md) |

## Release 0.7.0 against 0.6.0

These are the p99s of `tools/stages --seconds 60`, on 4 validators of one core, with the releases in turn on one machine. [The journal](cost-of-0.7.0.md) has each run's commit and CPU.

| | 0.6.0 | 0.7.0 |
|---|---|---|
| Plain, at the peak | 449, 451, 457 | 450, 451, 463 |
| Services, 6,500 a second | 601, 620, 746 | 559, 612, 773 |
| Services, 8,000 a second | 604, 630, 637, 708, 729, 754 | 567, 759, 774, 807, **5,307**, and **22,400** with 0.6% unserved |

The host was busy in those last two alone, but [their cause is not known](bugs/two-of-six-runs-fell-behind.md).

## The wait, at the peak

On 300 validators of one core, with plain contracts:

| | Target | Measured |
|---|---|---|
| Ten minutes: p50, p99 | 410, 540 | 397, 510. The worst region had 474, 523 |
| The worst second's p99 in those | 700 | **791**. Five of the 600 were over |
| Beside 10,000 hostile a second: the worst second's p99 | 800 | **1,123** in a first flood, whose third second was under the target. 749 in a second flood |

On 4 validators, each of which meets a quarter of the flood, that last figure was **1,619**. It was **877** from one key, **1,326** of valid payments, and **1,894** of valid large programs and long runs.

## Under faults

| At the peak | Target | Measured | Where |
|---|---|---|---|
| 99 are killed: the worst second's p99; later ones | 1,400; 800 | 852; 657 to **1,249**, and under 800 in most | 300 |
| They return: the worst second's p99; back to the usual wait | 1,000; 20 s | **1,204; about 45 s** | 300 |
| The last of them to serve | 20 s | **104 s**, and 27 s for the median one | 300 |
| 24 are wiped: the last to serve; to have old receipts | | 37 s; 149 s | 300 |
| A change of committee: the longest silence | 1,000 | 883 | 300 |
| A power cut everywhere that drops unsynced writes, for 4 to 6 s: the silence | | 27 s. With services on two cores, 21 s † | 300 |
| Sixty silent leaders in a row: the longest silence | 1,500 | 1,250 to 1,450 | Simulated by `tools/forecast`, on an earlier commit |
| 60 s at 27,500 a second, plain: carried; back to the usual wait | 4,950; 3 s | **2,890; 4 s** | 4 |
| The same at 40,000, services | 7,200; 3 s | **5,312; 4 s** | 4 |

Through those faults on one core, [the witness](../tools/witness/README.md) found no lost or wrong answer in 338,308 deployments. But five validators were still out after the promised minute, so a pause of 99 more stalled the network until it ended.

## Rate

The target is a p99 of 1,000 over two minutes.

| | A second | p99 | Where |
|---|---|---|---|
| Services on two cores | 10,000 | **27,358** when cold, with 0.8% unserved. Warm, **2,609** and **3,639** †, at medians of 696 and 838 | 300 |
| The same, on slower machines † | 7,500; 5,000 | **4,640** when cold; **1,230** | 300 |
| Services on one core | 8,000 | **18,467**, 635, and 576 with its audit cut short | 4 |
| Plain on one core | 5,500 | **17,213**, 664, 721. Release 0.5.0 left 18% unserved | 4 |
| Services on six cores | 30,000; 34,000 | 600; 867 | 4 |
| Services, half on ten purses; on one service | 7,200 | 640; 589 | 4 |
| Services at full size, in 8 GiB | 6,400 | 839, and 1,026 in the worst region. Plain was not run | 4 |

The two failures on one core came together, first on a new machine, for no known reason. For six cores, and most runs at full size, another process had touched the machine's memory beforehand.

| | Target | Measured | Release 0.5.0, in turn |
|---|---|---|---|
| Plain, at the peak: share of a core | 0.28 | **0.37 to 0.44**, and **0.31** on 300 | 0.55 to 0.57 |
| The same: bytes written for a deployment | 2,500 | 1,995 to 1,998, and [about 355 more](logging-changes.md) over a rotation of the store | 7,002 to 7,031 |
| Merging 300 blocks of 2,000 | No worse | **407, 329, 308** | 302, 306, 326 |
| Checking the worst proof known, in ns a byte | No worse | 33.2, 32.6, 31.8 | 33.3, 50.3, 33.7 |
| Services against [BFT-SMaRt](peers.md), 4 replicas of one core on a busy machine | 3× | **2.4 to 2.8×** in turn, and **1.6 to 1.8×** its best run. Only the lower ones were audited | |

[A soak](soak.md) of 36 minutes at 5,000 services a second, set to keep 20 minutes of history, left none unserved. A validator took at most 1.9 GiB of memory, and 2.9 to 3.6 GiB of disk once it pruned.
A first soak, whose generator was starved of cores, left 135,248 unserved in its last six minutes.

## Size

**Full size** is 20 million purses and a million open auctions and escrows. These are the first five minutes of the peak after a restart, on 4 validators whose page cache was cold, but not limited.

| | Target for the p99 | p50, p99 | The start took | Bytes written for a deployment |
|---|---|---|---|---|
| Plain, in 4 GiB | 1,500 | 376, 560 | 96 s | 9,314 |
| Services, in 1 GiB | 1,100 | 399, 644 | 62 s | 25,848 |
| Plain, in 1 GiB | 1,100 | 397, **2,532**, over two minutes | 68 s | 15,586 |

The last row's slow waits were in its first five seconds. An earlier try of it took over two minutes to start, or hung, and left no logs.

## Readers

Beside the peak for 20 s, on two followers of four cores and 4 validators, by [`tools/readers`](followers.md):

| | Target | Two runs |
|---|---|---|
| 40,000 live streams: the p99 of their lag | 500 | 93, 138. They shared 40 HTTP/2 connections |
| Reads of balances, receipts and views a second, all verified afterwards | 20,000 | **11,808, 12,851** |
| The submitters' p99 beside streams; beside reads | 1.1× | 0.97, 1.02; 1.07, 0.98 |
| An old receipt among 20.9 million, over HTTP from cold files. The archive was not audited | 1,000 | At most 47, 191 |

## Why targets are missed

- At thousands a second on 300, every stage waits longer, and the usual p99 is already near 1 s. A slow spell or a lost leader then makes doors turn users away, and their retries go last.
- Each cut costs its signatures, syncs and messages however little it holds.
- A returning validator's compilers and handshakes share its core with catching up.
- With a third out, every vote is needed, so the slowest machine sets the wait.
- Each door lets in a flood's first burst, and its programs meet code that is not yet compiled.
- We have not found the cause of the slow seconds with no fault, of the slower merge, or of the rate of reads.

