# What a deployment costs, beside 0.8.0

The aim was half of 0.8.0's CPU, and the least was 0.8 of it for services and 0.85 for plain contracts, with the cost of the bug fixes included. **Both were missed:** the medians are 0.92 and 0.90.

These are networks of four validators of one core, with the regions' delays, by `tools/stages`. The builds ran in turn, three times each and with new seeds, on a virtual machine of 32 cores that ran nothing else. The two workloads ran side by side on separate cores. Every audit was clean. The machine was slower than the one of [0.8.0's figures](cost-of-0.8.0.md), so only these runs compare.

## Seconds 60 to 120

None went unserved, and no generator was late. The newer build's third run waited 81 s for its host, over all cores, and the other five under 2.

| | 0.8.0 | `7f6a58b6` | Ratio of each pair |
|---|---|---|---|
| 7,000 service calls a second: µs for each | 134, 121, 117 | 112, 105, 120 | 0.83, 0.86, 1.03 |
| p50, in ms | 911, 560, 440 | 447, 418, 502 | |
| p99 | 2,015, 2,037, 575 | 641, 587, 815 | |
| Cuts a second | 10.9, 14.2, 18.1 | 17.5, 18.9, 14.4 | |
| 4,000 plain a second: µs for each | 222, 204, 192 | 183, 171, 194 | 0.83, 0.84, 1.01 |
| p50 | 741, 501, 427 | 436, 399, 452 | |
| p99 | 10,548, 1,036, 584 | 629, 532, 608 | |
| Runs of both kinds with a p99 of at most 1 s | Two of six | Six of six | |

A validator with time to spare makes more cuts, so part of what is saved goes to a shorter wait. The two runs with 18 or 19 cuts a second took 117 and 105 µs for services, and 192 and 171 for plain contracts: 0.89 of both.

| Median µs | Services, 0.8.0 | Now | Plain, 0.8.0 | Now | What changed |
|---|---|---|---|---|---|
| Signatures | 18.2 | 17.9 | 20.1 | 20.2 | [Nothing](key-tables.md#no-room-was-found-for-090) |
| Decoding | 8.2 | 7.6 | 9.5 | 8.7 | [Rows over bytes](rows-over-bytes.md), which also made up for [packing](packed-blocks.md) |
| Intake; merge | 6.0; 5.1 | 4.7; 4.6 | 6.7; 7.3 | 5.6; 6.4 | The same |
| HTTP; admission | 6.9; 6.6 | 5.9; 4.7 | 10.7; 7.4 | 9.5; 6.3 | [The door](door-without-the-ledger.md) |
| Contracts | 12.3 | 11.3 | 52.8 | 43.1 | [Running contracts](running-contracts.md) |
| Tree; receipts | 14.3; 2.7 | 12.2; 2.3 | 18.6; 3.3 | 16.3; 3.3 | [Shortcuts](shortcuts-and-stretches.md) |
| History; saving | 4.5; 2.1 | 3.4; 1.8 | 5.5; 2.2 | 4.6; 2.1 | The same |
| Votes; links | 10.3; 10.1 | 9.7; 9.6 | 18.0; 17.9 | 17.3; 16.7 | [The loop](the-loop.md), for more cuts |
| Collector; compilers | 4.0; 7.3 | 3.6; 8.6 | 5.8; 12.1 | 4.2; 12.6 | |
| KB allocated | 26.6 | 22.3 | 44.8 | 39.7 | |
| Bytes written | 2,263 | 2,279 | 2,251 | 2,274 | |

## Past the limit, in seconds 40 to 70

This was half way through the work, on another such machine. No run of either build passed.

| | 0.8.0 | `77f2dd38` |
|---|---|---|
| 8,000 service calls offered: carried | 5,616, 6,011, 7,494 | 6,902, 7,107, 7,099 |
| µs for each | 172, 163, 129 | 141, 137, 138 |
| 5,000 plain offered: carried | 3,500, 3,529, 4,624 | 4,341, 3,881, 3,715 |
| µs for each | 276, 283, 207 | 229, 244, 262 |

The compilers took 15 to 23 µs of a service call there, and 30 to 49 of a plain one. 10,000 a second on one core was not tried, since neither build carried 8,000 on these machines.

## At the brief's peak

Sixteen validators took 833 plain deployments a second, with 200,000 purses, for 40 s after 20. All six runs passed. The host held up 0.8.0's runs more: 10 to 21 s over all cores, against 0 to 9.

| | 0.8.0 | `511d00ee` |
|---|---|---|
| p50, in ms | 399, 382, 383 | 384, 378, 380 |
| p99 | 659, 496, 499 | 497, 484, 487 |
| µs for each | 774, 683, 704 | 676, 652, 682 |

The median p99 is 12 ms better, about what 0.8.0 had [lost to 0.7.0](bugs/plain-load-slower-than-0.7.0.md). That release was not run, nor were starved validators.

## What stands in the way

We had expected flat deployments to halve the stages that walk their objects. They took off a tenth to a third. What is left is mostly not objects: signatures, pairings, SHA-256 and TLS run at the processor's rate, and the rest has no part over a microsecond or two.
Signatures, votes and the tree's hashes alone are about 34 µs on this machine, so 52 would leave 18 for all else, which takes 78. The formats that clients verify fix those three. Each entry above ends with its own part's obstacles, and [300 validators](where-the-time-goes-in-0.9.0.md) add theirs.
