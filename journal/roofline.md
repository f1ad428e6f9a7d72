# What one deployment must cost, and what it does

To carry 5,000 a second, a validator has 200 µs of its core for each, cuts and votes included. All figures are µs of CPU for a deployment of the
freight workload, at 2 million purses.

| | Floor | Why | At 833 a second | At 3,000 |
|---|---|---|---|---|
| Its signature and its block's | 27 | Two in vectors; 62 one by one. Blocks fill as the rate rises | 72 to 81, with decoding | 47 to 52 |
| Decoding, its id and addresses | 2 | About 1 KB hashed | in the row above | |
| Merge, run, receipts and state hash | 30 | `bench ledger` in 0.3.0, with warm caches | 100 to 115 | 76 to 83 |
| History, and the logs of blocks and votes | 5 | Two writes of its bytes, and five index entries | 17 to 20 | 6 to 8 |
| The collector | 0 | 50 KB are allocated for it | 28 to 36 | 27 to 35 |
| The loop: votes, links, admission's books | for each cut | | 346 to 388 | 48 to 53 |
| The compilers, in the first 80 s | 0 | | 112 to 153 | 41 to 42 |

The floors are estimates. The rest is from three runs of 12 validators at `883b66e`, each pinned to one core of a quiet 32-core AMD EPYC, with the reference delays, by each
thread's time over 13 s. Vectors were not in use in those runs ([signatures](signatures.md)), and the cores were full at 3,000. They were not audited.

**A validator ran a deployment three times slower than the benchmark,** and the profile was flat: the machine's scheduler 30%, its commit 22%, hashing the
tree 15%, intake and pricing 12%, writing the tree 8%. No method is above 5%. Between two cuts the core verifies, votes and compiles, so each cut probably starts with cold caches.
0.3.0 shows the same, at about half the cost: 126 against 261 µs at the peak, in two networks at once on a crowded machine. **At the peak the loop is the largest cost,** and that is paid for each cut.

## Merge, run and hash: the count

The first build of rules 4 ran `bench ledger` at under half of 0.3.0's rate, with a flat profile. So we counted what one freight deployment needs, and what was done for it, in cuts of 416. In brackets are cuts of 42.

| | Needed | Was | Is | |
|---|---|---|---|---|
| Purses written | 2.7 | 2.7 | 2.7 | |
| Times that a purse is found in the tree | 2 | 3 or 4 | 2 | Pricing, the merge, each payment and the end of the cut each looked for themselves |
| Times that an import's label is hashed | 1 | 5 | 1 | |
| Records written or removed | 0.6: one for each contract called | 1.85 (2.2) | 1.0 (1.1) | Half were held totals. What is left over is labels, timers and retirements |
| Terms encoded | 0.5 | All in a changed page | 0.8 | |
| Bytes of records | 100 that change | 590 (680) | 570 (700) | A page is still hashed whole |
| Blocks of SHA-256 | 70 | 162 (197) | 87 (113) | At 35 ns each. The purses' tree alone needs 50, and clients fix its shape |
| Entries put in tables | 2 | 13 | 6 | Three tasks were filed twice each, and then performed at once |
| Allocated | | 33 KB (34) | 26 KB (28) | |

"Needed" is an estimate. With some 150 cache lines of the two trees, fetched in company, it comes to about 15 µs. **That is not reached, and nor is the target of 20.**

### What each change gained

The host was shared, and the same build ran at 45 µs in one minute and 90 in the next. Two builds on neighbouring cores differed by a third for that reason alone. So each pair shared one core, at the same time, and is
compared by its thread's CPU. Only the ratios mean anything. They are single runs, with a validator's options.

| Change | CPU for a deployment, µs | Collector |
|---|---|---|
| Purses and labels are looked up once a cut. A page keeps its four quarters' hashes. A subtree is fetched, changed and hashed in one go | 88 to 70, on neighbouring cores. `bench merge`: 338 to 276 ms | The same |
| No cache of decoded pages: flat keys, terms decoded when used and copied when not. Work in a tree of its own. Held totals in a journal | 88 to 74 (87 to 79) | 0.4 times (0.3) |
| Tasks stay out of the tables until a slice ends. A run with no names lists nothing for its collector | 71 to 68 | The same |
| A table's one page splits at three times the weight | (74.4 to 72.8) | |
| Huge pages in `tollgate bench`, as validators have | 57 to 51, with compact headers, which alone gain nothing | |
| **All of the first four, with isolation and the other changes to rules 4 since** | **121 to 82 (117 to 80, on disk and with cold caches)** | 0.5 times (0.4) |

Beside 0.3.0, each pinned to a core and with the cores then swapped, `bench merge` took 434 and 448 ms against 453 and 558. `bench ledger` gave 12,614 and 14,406 a second against 16,148 and 21,382, and
on two cores each 12,949 against 15,772. In that last run, on cores of their own, the first build of rules 4 and this one took 104 and 57 µs of CPU (122 and 73).
**So the merge is mended, and the ledger is still a fifth to a third slower than 0.3.0's,** where it was under half as fast.

**The decoded cache was the wrong representation.** An auction was over a hundred objects, and a bid followed dozens of pointers into cold memory, which the collector had copied twice and each commit walked again. Its record is
900 bytes in a row, and a bid decodes two terms of it. To make that possible each term is encoded by itself, and takes its deployment's id, signer and program as known.

**Held totals** were a record for each purse, written at a bid and removed at its refund. Now each cut writes one record of changes, and a purse's own is touched only if its change outlasts the journal: 0.007 a deployment, where it was 0.52.

### What failed

| Attempt | Result |
|---|---|
| The same journal for all of the machine's records ("Hold all of the machine's records back in a journal") | Expected: short auctions and busy lanes never reach the tree. On a cold ledger, 5.9 reads and 14.5 KB written for a deployment against 5.6 and 13.5, since what is held back reads its page twice. On a small one, the same CPU and 1.8 times the collector. Reverted |
| Another prefetch instruction or distance for allocation; a young generation that fits the cache; full inlining | Within 4% of the CPU, and the small young generation cost nine times the collector |
| A cache of short records, so that a call's label and deployment cost no page | 5% fewer reads on a cold ledger, which the same memory buys in the store's own cache, and no less CPU |
| The store's cache admits one page in 64, or keeps branches a quarter as long | No less sweeping, and 5 to 11% more reads |

We took the rest for cache misses on data too. But a call costs as much in a cut of 42, whose objects all fit the second-level cache, as in one of 416, and a task of a payout costs a fifth of a call's. So it is probably the length of
the path through cold code: a call still makes some 45 searches of tables, for precedence, retirement, pairing and the collector.

What is left, in cuts of 416: calls and openings 27%, writing the trees 18%, intake and pricing 15%, payments 10%, encoding pages 8%, timers and the collector 8%, receipts 6%, held totals and accounts 6%.

**A cold ledger gained less.** In a model at a fifth of full size, with a fifth of the store's cache, the CPU did not fall (151 against 156 µs) and reads rose from 4.1 to 5.6 for a deployment. That flatters the old
build, which kept its 64 MiB of decoded pages too: a third more cache for the store gave back half of those reads. The "cold ledger" above is that model.

At full size, with half of the bids on old auctions and the files in the page cache, a deployment read 5.2 pages, wrote 15 KB and took 160 µs of CPU, about twice a small ledger's. In the model, reading and saving pages is a quarter of the time, and sweeping the cache and the log an eighth.

## Huge pages

`-XX:+UseTransparentHugePages`, side by side in one network. On the crowded machine it took execution at the peak from 228 to 180 µs, in one run, and I took that for the gain.
On the quiet one it is far less: 110, 115 and 100 against 114, 127 and 110, and 76, 83 and 76 against 76, 90 and 80 at 3,000. Validators with the same options differed there
by up to 8%, so even that is weak. It costs about 15 MiB, and was kept.

## The collector

A young pause is about 40% scanning cards and 55% copying. From the same three quiet runs, two validators of each kind:

| | 833: CPU | Pauses in 13 s | Median, longest ms | Resident MiB | 3,000: CPU | Median, longest ms |
|---|---|---|---|---|---|---|
| **As it is** | 28 to 36 | 18 to 21 | 9, 37 | 420 | 27 to 35 | 18, 49 |
| Promote at once | 26 to 33 | 18 to 20 | 9, 36 | 418 | 33 to 36 | 16, 47 |
| and a refinement thread | 35 to 41 | 18 to 20 | 8, 26 | 418 | 47 to 48 | 14, 54 |
| Promote at once, with a goal of 10 ms | 27 to 31 | 24 to 30 | 8, 21 | 416 | 36 to 41 | 8, 40, but up to 708 MiB |
| A heap of 400 MB, 40% of it young | 6 to 8 | 5 | 15, 20 | 535 | 20 to 28 | 27, 73 |

None wins on all counts, so the options stay. **With 115 MiB to spare, the last row is the one to take:** the collector needs a quarter of the CPU, and the validator is paused
for less than half as long in all. It is `-Xms400m -XX:G1NewSizePercent=40 -XX:G1MaxNewSizePercent=40 -XX:InitiatingHeapOccupancyPercent=55`. It was not tried at full size, where
the old generation needs that room, and its pauses are longer at high rates.

Allocation is as flat as time: execution makes 31 of the 50 KB, and no site is above 6%.
