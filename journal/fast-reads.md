# Fast reads

**Problem.** A follower of two cores served 11,300 mixed reads a second whatever its cores, and under 1,000 receipts a second from large cuts. One or two views in a hundred failed.

All figures are single runs of 3 to 5 s on a busy shared machine: one validator, one follower on two cores, 200,000 purses, and `wrk` with 64 connections on the validator's core. No load ran beside them, and answers were counted but not verified.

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
- **Archives pay.** Each group is deflated by itself. On one, history took 54% of a validator's bytes, a look-up 60 µs, and large cuts gave 8,678 receipts a second, which is **short of the aim of 10,000**. The witness verified all 43,493 of those answers. In that run, on a quieter machine, mixed reads reached 26,845.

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

**The aim of twice `feed`'s time is missed.** In TypeScript 4 s are pairings, one for each cut, where `feed` needs one for many cuts. The next step is to read a busy subject from proved cuts, and build each receipt's proof in the client.

## Statements

A statement works back from today's certified balance, so one for last March read every receipt since. No node can prove an old balance. But a bookkeeper saves one at each closing, so with one on each side of the period it now reads only what lies between them. Without those it still reads from today, and was not timed.
