# Fast reads

**Problem.** A follower of two cores served 11,300 mixed reads a second whatever its cores, and under 1,000 receipts a second from large cuts. One or two views in a hundred failed.

[The last section](#the-result-beside-070) has the verified result. The figures before it are single runs of 3 to 5 s on a busy shared machine: one validator, one follower on two cores, 200,000 purses, and `wrk` with 64 connections on the validator's core. No load ran beside them, and answers were counted but not verified.

| Reads a second | Before | With groups | And the three other changes |
|---|---|---|---|
| Receipts by id, from cuts of 680 | 492 | 11,301 | 17,578 |
| Balances, receipts and views | 11,333 | 11,281 | 19,039 |
| Balances | 19,063 | 15,531 | 22,163 |
| Views | 8,283 | 8,108 | 26,667 |
| Views that failed | 150 | 209 | 0 |

The two first figures for balances differ only by noise.

## Receipts in groups

To find one receipt, history decoded and hashed its whole cut: 1,039 µs of its thread. Now a cut of over 16 receipts is stored as groups of 16, each a whole subtree of its Merkle tree, behind a directory of their ends and hashes. The index names a group. A look-up takes 36 µs.

- **No checksum for each group.** A height is still two frames, so salvage and the scrub are unchanged. A part of a frame is checked against the checkpoint's root, which its proof needs anyway.
- **No more hashing to write.** The groups' hashes are a level of the tree that the cut has already made. The files were the same size within 1%.
- **The way back.** Only cuts of rules 8 are grouped, and a volume with none is sealed in the old form. So a node can return to 0.7.0 until the switch, with no setting.
- **Archives pay.** Each group is deflated by itself. On one, history took 54% of a validator's bytes, a look-up 60 µs, and large cuts gave 8,678 receipts a second, which was short of the aim of 10,000. The witness verified all 43,493 of those answers. In that run, on a quieter machine, mixed reads reached 26,845.

## Prices on a follower

A mixed read was charged about 215 µs, and took 36 of the API's thread.

| Option | Why not |
|---|---|
| A larger fixed budget | Some prices are accurate, such as those of large JSON pages. Those reads would have no limit |
| Time each read | Most of its cost is in the socket's reads and writes, outside any handler |

So `Discount` divides prices by a factor of 1 to 6. Ten times a second it measures the CPU time of the API's thread and of the process. While readers wait, it raises the factor until the thread is 80% busy or the cores 95%. Validators keep their prices.

## Why views failed

Each view booked 512 KiB for its answer while it waited, and all answers share 32 MiB. So the 64th was turned away as `busy`. A view now books 48 KiB. If its result is larger, that is dropped and the view runs again with the large booking. That doubles the work for large pages, and keeps the bound on the heap.

## One check of the root for a burst

Every read of the ledger first proved a dummy purse, to catch state that had gone bad. Reads within 2 ms at one height now share that. A view went from 11 µs of the executing thread to 5.

## Catching up with events

On 40,000 payments to one purse, from one validator:

| Client | `feed` | `events` before | With pages of 200 in place of 50 |
|---|---|---|---|
| Java, cold; warm | 1.5 s; 0.45 | 7.7; 5.9 | 3.7; 2.9 |
| TypeScript, cold | 2.1 | 11.5 | 10.3, not kept |

That missed the aim of twice `feed`'s time. A page makes the node search, and prove each receipt apart, and the client then hashes each path and verifies each cut's certificate. In TypeScript 4 s were pairings.

**So a reader who is behind on a busy subject reads whole cuts,** and builds each receipt's proof itself. One node will do, since a cut proves that nothing is left out. No route changed, so this works with nodes of 0.7.0 too.

| Choice | Why |
|---|---|
| Busy means a full page whose receipts are an eighth or more of all in its heights | A receipt cost four to eight times more in a page than in a cut. The page's own checkpoints give the count, so nothing more is asked |
| 32 cuts a request, where `feed` takes up to 1,000 | Each proof holds the checkpoints from its own to the answer's end. An answer with a chain of over 65 is not used, since a liar could have it copied into every proof |
| After a failure, only pages for ten minutes | On a link too thin for cuts, each try would cost 30 s |

The cost is proofs that are up to 6 KB longer, and up to eight times the receipts to download. Neither the threshold nor the 32 was tuned.

## Statements

A statement works back from today's certified balance, so one for last March read every receipt since. No node can prove an old balance. But a bookkeeper saves one at each closing, so with one on each side of the period it now reads only what lies between them. Without those it still reads from today, and was not timed.

## The result, beside 0.7.0

One validator on one core had 200,000 purses, 40,000 payments to one purse, and 20 s of the freight load. A follower and an archive shared two other cores, and were read in turn, with no load beside them. Two `wrk` with 64 connections each, on three more cores, ran the requests of `tools/readers` for 15 s, and then three times for 4 s.
The order was 0.8.0 (`a2177c14`), 0.7.0, and 0.8.0 again. A second round of 0.7.0 did not start, as its port was taken. The test suite ran on the machine's other cores.

No read failed, and **the witness verified all 1.5 million answers** of the timed runs. It cannot tell which request an answer was for, and every view had the same value.

| Reads a second | 0.7.0 | 0.8.0 | Aim |
|---|---|---|---|
| Balances, receipts and views | 6,946; 8,121; 8,186 | **17,372; 18,067; 19,962;** 20,014; 20,551; 21,304 | 20,000 |
| Receipts by id, from cuts of about 400 | 1,489; 1,678; 2,207 | 13,893; 18,287; 20,023; 21,139; 21,501; 24,509 | 10,000 |
| The same, from an archive | 1,340; 1,393; 1,429 | 16,044 to 17,762 | 10,000 |

**Mixed reads miss their aim in three runs of six.** After a later restart, runs of 10 s gave 15,883 to 17,863, of which the last three were verified. The API's one thread was then at the 80% that `Discount` allows, or 45 µs a read, and the whole follower used 1.2 of its two cores. So the next step is a second thread for sockets.

Each client then caught up on the 40,000 payments from that follower alone, with its own release's library. It verifies all that it reads. These are seconds, over three runs of 0.7.0 and six of 0.8.0.

| Client | 0.7.0: `feed` | `events` | 0.8.0: `feed` | `events` | Ratio in each pair |
|---|---|---|---|---|---|
| TypeScript | 1.6 to 2.1 | 13.1 to 15.3 | 1.6 to 2.1 | 2.4 to 3.1 | 1.2 to 1.8 |
| Java, in a new process | 0.9 to 1.2 | 4.1 to 4.7 | 0.9 to 1.1 | 1.0 to 1.2 | 1.0 to 1.2 |
| Java, its third time | 0.3 to 0.4 | 2.3 to 2.8 | 0.3 | 0.35 to 0.7 | 1.2 to 1.8, and once **2.3** |

Java's pages were of 50 in 0.7.0, so its gain includes that of pages of 200, which was half. TypeScript's is all from reading cuts.
