# Figures from before release 0.6.0

The manual gave these until [the release's own runs](../docs/performance.md) replaced them. Times are in ms, and **bold misses its target**.

| Where | Hardware | Contracts, receipts |
|---|---|---|
| 300 | 300 validators on 40 virtual machines of 8 cores, whose speeds vary twofold. Release 0.4.0's development, `a0ece5b4` unless named | Plain, short |
| 96 | [96 validators](96-validators.md) of two cores on 24 machines, `c437f179` | Full |
| 16 | 16 validators, each on one core of its own machine. Release 0.4.0's development | Plain, short |
| 4 | 4 validators pinned to quiet cores of one machine, with the delays imitated, `5d849acb` unless named | Full |

All are AMD EPYC. On 300 validators, the default full receipt took about 30 ms more than [a short one](../docs/promises.md#short-receipts) at the median, and 55 ms more at the p99.

## The wait, at the peak

| | Target | Measured | Where |
|---|---|---|---|
| Ten minutes: p50, p99 | 410, 540 | 384, **607** | 300 |
| Two minutes, from the best region to the worst: p50; p99 | | 360 to 453; 392 to 486 | 96 |
| 1,000 validators of 0.8 core, 130 s: p50, p99 | | 499, 845 | `10908b19` |
| Beside all six [other shapes of traffic](../tools/load/README.md#other-shapes): p50, p99 | | 1,204, 3,284 | 300 |
| Beside 10,000 hostile a second, of which 91% was sent: p99 over 30 s | 800 in each second | **946** | 300 |
| The same, all sent to four validators: the worst second's p99 | 800 | **1,814, 2,112** | 4, by [`tools/surge`](surges.md), with [audits that were not clean](bugs/audit-doubts-late-closes.md) |
| The same, of valid large programs and long runs | 800 | **10,635, 10,862, 17,741** | The same |

## Under faults

| At the peak | Target | Measured | Where |
|---|---|---|---|
| A third are killed: the worst second's p99 | 1,400 | 815 | 96 |
| They return: the worst second's p99; the last to serve | 1,000; 20 s | 789; 17 s | 96 |
| A region returns: the last to serve, with its disk and without | 20 s | **33 s, 35 s** | 300, `10908b19` |
| A tenth are paused for 5 s: the worst second's p99 | 1,000 | 670 | 300, `10908b19` |
| 97 rejoin after 18 s cut off: the worst second's p99 | 1,000 | **1,250**. Their own clients wait up to 6.6 s | 300, `10908b19` |
| Sixty silent leaders in a row: the longest silence | 1.5 s | 1.25 to 1.4 s | 300 simulated, by `tools/forecast` |
| Ten liars: p99 | | 678 | 300 |
| A change of committee: the longest silence | 1 s | **3.6 s, 4.2 s** | 300, `61d9d924` and `0fc48bb9`, when a change restarted each validator |
| The same, inside the running process | 1 s | 0.92 s, **1.06 s** | 13 on six cores, by `tools/handover-pause` with two changes |
| 60 s at 40,000 a second, services: carried; back to the usual wait | 7,200; 3 s | 7,412; **3 to 4 s**. On a busy host, **5,534**; 3 s | 4, by `tools/surge` |
| The same at 27,500, plain | 4,950; 3 s | **3,491; 4 s**, on a busy host, and the audit was not clean | The same |

On 300 validators under pauses, partitions, kills and lost disks, [the witness](../tools/witness/README.md) found no lost or wrong answer in 396,252 deployments (`61d9d924`). But 7 validators, and 18 in a second run, were still out a minute after their fault.
On 16 with 20 million purses, every receipt survived two power cuts everywhere that dropped unsynced writes. New receipts came about a minute after the restart.

## Rate

| For two minutes | Target | Measured | Where |
|---|---|---|---|
| Services, 10,000 a second: p99 by region | 1,000, on 300 | 571 to 716. The 2 GB disks filled in the last second, which left 0.7% unserved | 96 |
| Plain, the highest rate with a p99 under 1 s | | 2,000 a second | 300 |
| Services, 8,000 a second on one core: p99 | 1,000 | **1,122**, 880, 874, and 740 on a later build; [far worse on a busy machine](margin-on-one-core.md#the-rates) | 4 |
| Plain, 5,500 a second on one core: p99 | 1,000 | **1,282**, 920, **2,386**, and **1,144** on that build; on a busy machine **3,077, 7,388** | 4 |
| Services at full size in 8 GiB, 6,400 a second: p99 | 1,000 | 810 | 4, that build |
| Services on six cores | 30,000 a second | **Carried, but at a p99 of 11,739.** At 24,000 it was 1,378 | 4, [several commits](six-cores.md) |
| Plain, at the peak: share of a core | 0.28 | **0.40 to 0.44** | 4 |
| The same: bytes written for a deployment | 2,500 | 1,956 to 1,972, and [about 355 more](logging-changes.md) over a rotation of the store | 4 |

| | Target | Measured | Where |
|---|---|---|---|
| Against [BFT-SMaRt](peers.md), 4 replicas on 8 cores | 3× | **5,500 a second** against 4,150 to 4,816 | `61d9d924` |
| Merging 300 blocks of 2,000 | 305 | **347, 323**, 297 | One core, `0fc48bb9` |
| Checking the worst proof known, in ns a byte | 33 | 32.6, 31.7, **33.6** | One core, `0fc48bb9` |

## Size

With 20 million purses and a million open auctions and escrows, for an hour at the peak, on 16 validators:

| | Target | Measured |
|---|---|---|
| Resident memory | 1 GiB | At most 946 MiB |
| p99 once warm, over regions and five-minute spans | 1,100 | 776 to 1,079 (`b885f92d`). With the page cache capped, 834 to **1,186** (`10908b19`) |
| p99 in the first five minutes | 1,500 | **11 to 29 s**, and up to 1,012 of 3 million unserved |
| Ready again under that cap, with its disk and without | 20 s, 180 s | **30 s, 195 s** |

## Readers

Beside the peak, on two followers of four cores, with 4 validators and 200,000 purses, by [`tools/readers`](followers.md):

| | Target | Measured |
|---|---|---|
| Reads of balances, receipts and views, all verified afterwards | 20,000 a second | 21,605. An earlier build on a busier machine gave **12,124** |
| Live streams | 40,000 | **26,000**, which was all that the machine's open files allowed. The p99 lag was 89 |
| The submitters' p99 beside reads, and beside streams | 1.1× | 1.04×, 0.98× |
| An old receipt among 20 million made-up ones, from cold files, without HTTP | 1,000 | 119 at most |
