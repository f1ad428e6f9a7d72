# Where the time goes in 0.9.0

## The questions

A deployment's path was rebuilt on one machine, where a block holds hundreds of deployments and a validator has three peers. In a committee of 300 a block holds one or two, and the loop takes a quarter of the CPU. One machine cannot hold that committee, and no smaller one has its crews and relays.

1. At 10,000 service calls a second, what are the wait and the CPU, beside 0.8.0's on the same machines, and where do they go now?
2. Offered 20,000 a second, how many are carried, and how many validators stop being ready?

## The runs

A model ran `7f6a58b6` and then 0.8.0, once each, on the same 76 machines of eight cores, with default options and new seeds. Each validator had two cores, and packets were of 60,000 bytes. Eight more machines sent the freight workload's services: a rise for 40 s, 10,000 a second until second 120, 20,000 for 30 s, and 10,000 for 25.

**These processors had no AVX-512,** and were slower than those of [0.8.0's own run](where-the-time-goes-in-0.8.0.md), so only these two runs compare. Hosts stole 2% of the median machine's time in both, and 27% and 16% of the worst one's. Three generators were late in the first run and one in the second, by 10 ms at the p99. Two validators ran a profiler for 30 s in the first, and one in the second.
All eight records of each run were audited against all 1.7 to 1.8 million receipts, and were clean. Four to six validators were still fetching then.

## At 10,000 a second, seconds 60 to 120

None of 600,000 went unserved in either. Times are in ms.

| The wait, over all | 0.9.0 | 0.8.0 | The target | The limit, [as counted before](where-the-time-goes-in-0.8.0.md) |
|---|---|---|---|---|
| Typical | **633** | 729 | 550 | 400 |
| The slowest 1% | **842** | 1,190 | 800 | 540 |
| The worst region's, of each | 659; 865 | 757; 1,355 | | |

| Each validator's mean for a phase | Half of the validators | Nine-tenths | The last | The long tail | Half, on 0.8.0 |
|---|---|---|---|---|---|
| At the door | 5 | 9 | 26 | 17 | 49 |
| Waiting for its lane's block | 43 | 64 | 82 | 18 | 41 |
| From the block to a final cut | 433 | 459 | 468 | 9 | 456 |
| From the final cut until it has run | 62 | 202 | 2,139 | **1,937** | 88 |
| Certifying | 126 | 176 | 199 | 23 | 141 |
| From submission to receipt | 641 | 689 | 1,078 | 389 | 741 |

| Share of a machine's time | The median machine | Nine-tenths | The median, on 0.8.0 |
|---|---|---|---|
| Computing, outside the kernel | 55% | 59% | 61% |
| In the kernel, which sends and writes | 18% | 19% | 17% |
| Waiting for the disk | 1% | 1% | 0% |
| Stolen by its host | 2% | 5% | 2% |
| Idle | 24% | 29% | 18% |

The first two include the test network's tunnels. **The median validator took 127 µs for a deployment, against 139,** or 0.91. The stages are from the profile of one validator, the same in both runs, which was slower than the median.

| µs | 0.9.0 | 0.8.0 |
|---|---|---|
| Deployments' signatures | 21.6 | 21.8 |
| Decoding | 8.3 | 9.0 |
| HTTP, admission | 4.5 | 6.9 |
| Intake, merge | 18.4 | 21.4 |
| Contracts | 16.8 | 18.2 |
| Tree | 15.1 | 17.6 |
| Receipts | 3.9 | 4.4 |
| History, saving, syncs | 14.0 | 16.2 |
| Votes, and blocks' signatures | 13.1 | 11.5 |
| Links, and the rest of the loop | 14.2 | 13.8 |
| Collector; compilers | 3.0; 7.8 | 5.2; 13.0 |
| **The process** | **141** | **159** |

**A request still mostly waits for others:** 559 of its 641 ms are ordering and certifying. Of the 100 ms that came off, 44 were [at the door](door-without-the-ledger.md), which no longer waits for the running cut.
**The last machines were slow ones.** The four last validators shared a machine that ran a cut in 4 to 12 times the median's time, with only 4% stolen. Of the 30 last, ten were on machines with 14% or more stolen. 12 to 19 validators were not ready at any one time, as on 0.8.0.

## Offered 20,000 a second, for 30 s

| | 0.9.0 | 0.8.0 | The target |
|---|---|---|---|
| Carried, a second | **11,634** | 10,334 | 16,000 |
| Unserved, of 600,000 | 166,365 | 226,618 | |
| The most that were not ready | **72** | 63 | 30 |
| The p50 of the usual second, 20 s after the load fell | 878 | 955 | Back in 10 s |

Both kept the median machine 11% idle, with the thread that runs cuts at half a core, and waiting for one 30% of the time. **More validators trailed than on 0.8.0.** Our guess is that doors admit by the median validator's pace, so a quicker one leaves the slow ones further behind.

## What stands in the way

- **Signatures and pairings are a quarter of a validator here,** and [run at the processor's rate](key-tables.md#no-room-was-found-for-090). The roofline of 26 µs was counted for a processor three times as quick at them.
- **The loop did not shrink on 300.** Of its 32 µs, 7 verify blocks' signatures, 7 are pairings, and most of the rest is [frames, each a guard's price](the-loop.md#what-stands-in-the-way).
- **The rest is a long flat profile.** [Decoding and the merge](rows-over-bytes.md#what-stands-in-the-way), [the tree](shortcuts-and-stretches.md#what-stands-in-the-way) and [contracts](running-contracts.md) each fell by a tenth to a third, where a half was needed. Each entry has what its changes gained alone, and what failed.
- **The wait follows the CPU.** Cuts came 11 times a second, and not 20, because leaders pace them by what a cut costs to run. So a block waited 225 ms for its cut, of which about 100 are the wire.
