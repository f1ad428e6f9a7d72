# What the fixes of 0.7.0 cost

Each run is `tools/stages --rate 2000 --seconds 25 --warm-up 15 --purses 200000 --no-profile`: four validators of one core with the regions' delays, on one quiet machine of 32 cores.
The two commits ran in turn, each with a new seed. Every audit was clean, and nothing was unserved. The fixes were measured together, so no figure belongs to one of them.

| Three runs each | 0.6.0 (`93d85472`) | `752ca001` |
|---|---|---|
| Plain: p99, ms | 487, 486, 506 | 481, 481, 521 |
| Plain: the worst region's | 494, 491, 521 | 492, 500, 537 |
| Plain: µs of CPU for a deployment | 318, 339, 422 | 337, 324, 424 |
| Services: p99 | 453, 458, 472 | 453, 470, 460 |
| Services: the worst region's | 463, 468, 476 | 462, 474, 472 |
| Services: µs | 256, 244, 300 | 258, 265, 280 |

| Three more, on another machine | 0.6.0 | `52a53638` |
|---|---|---|
| Plain: p99, ms | 494, 541, 467 | 493, 478, 489 |
| Plain: the worst region's | 507, 562, 481 | 510, 488, 502 |
| Plain: µs | 387, 410, 314 | 366, 329, 352 |
| Services: p99 | 453, 452, 460 | 459, 453, 474 |
| Services: the worst region's | 465, 463, 471 | 468, 465, 477 |
| Services: µs | 264, 248, 237 | 268, 251, 260 |

Both times the median CPU of services was 4 or 5% higher, which is inside 0.6.0's range. The runs are short, so up to a third of the CPU is the JIT's, and a cost of a few percent would not show. Full size was not measured.

| Three more, with coins' origins | 0.6.0 | `1d805ce6` |
|---|---|---|
| Plain: p99, ms | 488, 574, 925 | 484, 489, **1,197** |
| Plain: µs | 365, 436, 484 | 368, 354, 485 |
| Services: p99 | 461, 465, 600 | 454, 499, 560 |
| Services: µs | 289, 252, 461 | 262, 402, 452 |
| Seconds that the machine waited for its host's cores | 1, 2, 196 | 0, 66, 128 |

The host became busy halfway, so only the first pair compares like with like, and it shows no cost. The run of 1,197 ms missed the tool's bound, with none unserved.

## Near the limit

These runs have 2 million purses, and 60 s of services at 8,000 a second after 60 s of warming up. That is the target for one core.

| Three runs each | 0.6.0 | `ad49cf1a` |
|---|---|---|
| p99, ms | 729, 754, 604 | **5,307**, 774, 567 |
| The worst region's | 766, 776, 637 | **8,353**, 813, 580 |
| µs | 102, 106, 100 | 110, 101, 100 |
| Seconds that the machine waited for its host's cores | 0, 1, 0 | 20, 1, 1 |

| Three more | 0.6.0 | `78da6ce7` |
|---|---|---|
| p99, ms | 630, 708, 637 | 807, 759, **22,400** |
| The worst region's | 658, 729, 664 | 838, 795, **29,837** |
| Unserved | 0, 0, 0 | 0, 0, **2,845** |
| µs | 103, 105, 103 | 104, 102, 120 |
| Seconds waited, with the run at the peak | 3, 4, 3 | 4, 3, 27 |

So [two of six failed](bugs/two-of-six-runs-fell-behind.md), and none of 0.6.0's. Every audit was clean.

| At 6,500 a second | 0.6.0 | `c996026c` |
|---|---|---|
| p99, ms | 746, 601, 620 | 612, 773, 559 |
| The worst region's | 770, 625, 640 | 648, 818, 580 |
| µs | 115, 124, 120 | 122, 125, 119 |
| Seconds waited | 0, 1, 1 | 2, 2, 2 |

None was unserved. The whole machine's median CPU, with the generator and the audit, was 8% higher, as it was in the first three at 8,000.

## At the peak

Each came before one of the second three at 8,000: 60 s of plain contracts at 833 a second, after 30 s of warming up.

| | 0.6.0 | `78da6ce7` |
|---|---|---|
| p99, ms | 451, 449, 457 | 463, 450, 451 |
| The worst region's | 459, 459, 469 | 476, 456, 462 |
| µs | 493, 512, 517 | 547, 479, 491 |
| Bytes written | 1,986, 1,979, 1,991 | 1,983, 1,970, 1,979 |

## Costs that were not timed

- Format (rules 7): a service's value over 960 bytes has its own record; agenda keys gain a byte; a timer's carried message gains 32 bytes.
- Services' program cache: 2 MiB at one core (was 1), 5.3 MiB at eight; up to 36 times that decoded.
- Records over 4 KiB count half a tick a byte more. Timers can take 3/32 of a cut more. A cut whose one call overran by half a cut gets 1 million ticks more, once.
- Availability: `busy` past 10 million or more open ids at 1 GiB. Two ids are confused with a chance of 2^-95.
- Some sources that 0.6.0 proved are refused: 3 of the ten trial contracts, each with a real trap, and sound ones whose guard of a payment the compiler cannot follow. Of 125 others, none that still proves changed its bytes.
- Rules 7: a new kind of record for a kept label, which has no deposit until such labels fill a 64th of the capacity.
- Rules 7: a call may be refused as `import-retired` while a late timer has yet to renew its service.
- Protocol: a snapshot whose head passes 4 MiB can be served and fetched only by 0.7.0.
- Protocol: a copied disk answers in a frame of its own. For 60 s after its relays fail, a voter gets extra copies of cuts.
- Anyone can make a validator hold about 1 GiB more of cuts, which it reads at its next start.
- A pause of 0.8 s in a validator that the quorum needs closes the doors. Large blocks wait for their lane's share of full cuts.
- Reads without proofs make up to four times the requests at ten or more validators, and more rounds if their heights differ.
- Up to 10 MiB of heap for what full cuts dropped. Large plain deployments wait for room on a nearly full ledger.
- An archive syncs every 10 s. After its machine reboots, its sources keep up to 1 GiB more of cuts, with their receipts.
- One sync for each fetched page of cuts. Validators prune no cuts in their first minute of running, unless the disk is short.
- An archive with a gap is unready while a source that it names is silent. A validator may keep 1 GiB more of cuts.
- Salvage checks up to 512 certificates of a damaged file, and then one in 32 heights.
- A node's socket buffers are unpooled. An error's body has at most 256 KiB.
