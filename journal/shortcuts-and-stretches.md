# The tree, receipts and history, again

**Problem.** On 0.8.0 these stages took 13.5, 3.0 and 7.4 µs of a service call, against floors of 5, 0.6 and 1.7. The aim was to halve them, with every root and stored format unchanged. **That was missed.** Reads and history's own work were about halved. Writing the tree and making receipts were not.

## How it was measured

Two or three builds ran the same cuts in turn in one process, each with its own class loader and a log on the disk, on 2 million purses. Every checkpoint was compared. Times are the thread's CPU for a deployment, and its parts come from a profile. The host was a busy Zen 4 with hyperthreads, at a load of 35 to 165, so times are about half as long again as on a quiet one. Only figures of one run compare. Like builds differed by about 2%, and a part by up to 0.4 µs.

## The floor, counted again

A call changes 2.7 purses and 1.4 records. In a cut of 500, each key has about four branches of its own.

| For a call | Count | Each | µs |
|---|---|---|---|
| Blocks of SHA-256 | 88 | 44 ns | 3.9 |
| Calls of the digest, beyond their blocks | About 20 | 45 ns | 0.9 |
| Cache lines that a write fetches | About 190 | 20 ns in company, on this host | 3.8 |
| Cache lines that reads fetch | About 35 | 20 ns | 0.7 |

Lines are counted from the layout. So with these nodes and the JDK's digest, the floor here is about 9 µs, not 5. The earlier one counted neither the calls nor the lines of the branches.

## What each change gained

| Change, by itself | Part | Before, after, in µs |
|---|---|---|
| `Shortcuts`: a table from a key's first bits to its page. A batch of reads no longer sorts, and a word of marks in each page answers most searches for an absent record | Reads | **5.8, 2.7** |
| A `Directory` of each page's records. A write fetches only its record and the others' heads, and nine lines of purses in place of eleven | Writing the tree | 13.8, 13.3 |
| The same, with tables of rows in records of 960 bytes | The whole store | 18.5, 17.4 |
| `EvenSort`, which deals keys into bins | Sorting a run | 0.5, 0.2 |
| A receipt's few purses are searched, not indexed | Garbage | 560 bytes less, and no time that showed |
| The cache's visitors are found by their keys, not by walking all paths that a cut used. With a cache of 48 MiB | Dismissing them, without their writes | 3.4, 2.4 |

History was measured on real validators, in two runs on a host that was busier in the first. So its figures are given as a share of that run's signatures.

| History | Before | After |
|---|---|---|
| A height's frames go from one buffer in one write, and its index's buckets are fetched together | 0.11 | 0.07 |
| An index is sealed in 30 writes, not 1,024 | 0.02 | Under 0.01 |
| A merge reads 16 frames for each time that it opens a file, not one, and sorts by dealing | 0.08 | 0.02 |

The first run was overloaded, and its merges wrote 30 bytes a deployment against 13, so the last row's gain for each byte is nearer a half. Validators do not deflate receipts, and their kept cuts are stored without compression, so deflating was no cost. Those cuts were copied four more times on the way, and now are not.

All of them together, for the whole ledger, beside the build before them. Each is one run. The ratio is the median over cuts.

| Cuts of | Before, in µs | After | Ratio |
|---|---|---|---|
| 50 service calls | 76.3 | 72.3 | 0.94 |
| 500 | 51.4 | 48.4 | 0.94 |
| 3,000, in only six seconds of load | 75.8 | 70.9 | 0.95 |
| 500 plain deployments | 101.6 | 96.9 | 0.95 |
| 500 service calls, with a cache of 48 MiB for 80 MB of purses | 82.9 | 82.6 | 0.99 |

The shortcuts take 256 KiB for 2 million purses, and at most a sixteenth of the cache's size, beside it. A directory takes about 3% of its page, within the cache.

## What failed

**Sixteen hashes at a time.** A SHA-256 in the Vector API, with the tree and the receipts hashed level by level, was built whole, and gave the same roots. It is in the repository's history as "Hash the trees level by level, sixteen messages at a time".

| ns | The JDK | Vectors |
|---|---|---|
| A block, alone on its core; beside a busy hyperthread | 44; about 70 | 24; 41, and 4 to turn rows into columns |
| A branch of 129 bytes, with its copies | 157 to 197 | 88 to 123 |

| The tree's hashing, in µs | Before | After |
|---|---|---|
| As first built | 6.9 | 7.2 |
| With a smaller buffer, and padding and results written as words | 7.2 | 8.0 |
| The same in subtrees of 64 keys | 7.2 | 6.8 |

The vectors' own part was 2.4 µs, where the intrinsic's had been about 3.7. But listing the nodes took 1.5, gathering their bytes 1.8 and scattering the hashes 1.3. My guess is that the intrinsic, which mostly waits for its own last step, had hidden such work and its misses. The race that must come first cost each start 0.5 to 0.7 s. A processor with full-width vectors might gain a microsecond, and one without the SHA instructions much more. Neither was at hand.

Three layouts of the rounds, with the schedule in memory, beside the rounds or in registers, differed little once the schedule no longer waited for its own stores.

**Subtrees of 64 or 32 keys,** in place of 128, gave the ledger 0.998 and 1.03 of its time.

**Dismissing visitors a level at a time** took 7.9 µs in place of 6.3. A level has thousands of nodes, which left the processor's cache between its passes.

## What stands in the way

- **Writing the tree is 13 µs here: 7 of hashing and 5.5 of walking.** Clients fix the hashes. A branch is three objects on six or seven lines, of which its hashes need three. Flat arrays for the dense levels could save about a microsecond, but views and paging would need a second kind of node.
- **Receipts are 6.5 µs, with no method over a tenth.** They wait for the objects that the run left: purses, events, names and texts. Making them cheaper needs the run to report in bytes.
- **A state larger than the cache pays the kernel.** With 48 MiB a call reads and writes whole pages, and the log takes 5.9 KB for it. Loading takes 9 µs, evicting 6, rotating 5 and cleaning 3.5, mostly in system calls. None of that changed.
- **A call still makes 2.1 KB of writes:** 750 bytes of state, 440 of receipts, and its own 315 three times, for the vote, the final cut and the kept cut. Each of those logs is synced and pruned by its own rule. The last two copies cost about 2 µs together, so merging the logs was not tried.

**Tests.** `ShortcutsTest` fails without any one of the six places where a page is dropped from the table.
