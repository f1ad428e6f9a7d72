# A checked block is rows over its bytes

**Problem.** [Packing blocks](packed-blocks.md) made a validator decode each entry twice, hash its id and addresses twice, and make its call twice. Decoding, intake and the merge were seven and ten times their floors of 1.1 µs each.

**Chosen.** The check finds entries where they lie in the payload, and writes a row of 160 bytes for each (`Packed`): its id, three addresses, the end of its window, its fuel bound, its place and its sizes. The doors read only rows. The cut decodes each entry once more, just before it runs, and takes the hashes from the row. The check makes no call. The smallest entry has 185 bytes, so a waiting block holds less than twice its own.

`Packed.Builder` trusts that each range holds the entry that it is given. Before, the id was hashed again to see that.

## How it was measured

The real `BlockChecks`, `Executor` and ledger ran on one thread, with signatures taken as valid and a validator's limits on inlining. Builds took turns at each cut in one process, each with its own class loader, and every checkpoint was compared. The load was 60 s of the freight workload's services at 7,000 a second. Ratios are medians over the second half's cuts. The host was crowded, so times are high, and like builds differed by about 3%.

| Change, by itself | Check | Running a cut, whole | `BlockChecks` and `Executor` on the loop | Bytes allocated |
|---|---|---|---|---|
| Rows, no second hashing, no call in the check. 4 lanes | 0.76 | 0.95 | 0.46 | 2,400 fewer |
| Lighter calls, intake and merge. 300 lanes, with one or two entries in a block | 0.89 | 0.97 | 1.02 | 1,430 fewer |
| Both, with 300 lanes. Running a cut also has the store's quicker reads | 0.68 | 0.88 | 0.31 | 4,900 fewer |

Each block used to cost a weak reference, a map of programs, a bit set and three streams. Its cost is now a field of the block.

| µs for a call, from a profile with 4 lanes | Before | After both |
|---|---|---|
| The check, but for verifying | 5.2 | 3.4 |
| Decoding again | 2.2 | 1.2 |
| Weighing and ordering | 1.8 | 1.5 |
| Making and pricing calls | 3.6 | 1.9 |
| The merge | 1.3 | 1.3 |
| Examining imports | 1.1 | 1.1 |
| Marking ids as judged | 0.8 | 0.6 |
| Moving balances | 1.1 | 0.8 |
| **In all, without the store's reads** | **17.1** | **11.8** |

The second change is many small ones, which were not timed apart. A program knows its fixed fuel and cost. Equal purses share their objects. Intake lists each entry's programs only in a cut that is too full. `HashIndex` numbers flat words in batches. For a program of fixed fuel with up to 256 bytes of arguments, the row's bound counts those bytes in place of their weight, so it can be a few steps off. Only the doors' books read it.

Later, three flags in `Call` kept the merge from fetching each intent, which took a fifth off the merge's row. Keeping the second purse's address took about 0.2 µs off decoding again.

On four real validators at 5,000 calls a second, `tools/stages` gave decoding 4.4 KB a call, of which 0.8 were the regression below, and the merge 2.2. An overloaded run before had 5.8 and 3.4. The audit was clean, and the host too crowded for times to compare.

## What failed, or was not built

| Idea | Verdict |
|---|---|
| Keep only the payer's address | A wrong guess. Most payers are not their signer's main purse, so two hashes were still made again |
| Work out a block's cost only if consensus asks | A regression that only a real network showed. Under load, lanes ask about final blocks, which were then read again on the loop, for 1.2 µs an entry |
| Fetch a batch of receipts' purses in a loop of their own | Nothing |
| A check that reads offsets, and makes no objects | Not built. It would be a second parser, with all of an intent's rules. Decoding is 0.7 of the check's 3.4 µs |
| Calls that read their arguments from the payload | Not built. The kernel, both engines and the queue take `Data` and `Intent`. Reading arguments is 0.3 µs |
| Decode the next cut on another core | Not built. Large cuts are decoded on all cores already, so it would gain about 2% of a cut's time, and the helpers' one waiting place is the seal's |

## What stands in the way

These stages fell by a third, and the aim was a half. Over half of the check is SHA-256 in short messages: the id, the statement, the signature's name in the memo, and three to five for addresses. The rest has no part over 0.3 µs. A cut of 840 still makes 4 KB for each entry in these stages, three times the processor's second cache, so each phase fetches its candidates again. Examining an import waits for its service's records, which were read ahead for the whole cut and have left that cache.
