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

**A validator runs a deployment three times slower than the benchmark does,** and the profile is flat: the machine's scheduler 30%, its commit 22%, hashing the
tree 15%, intake and pricing 12%, writing the tree 8%. No method is above 5%. Between two cuts the core verifies, votes and compiles, so each cut probably starts with cold caches.
0.3.0 shows the same, at about half the cost: 126 against 261 µs at the peak, in two networks at once on a crowded machine. **At the peak the loop is the largest cost,** and that is paid for each cut.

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
