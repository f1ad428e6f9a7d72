# Running services

## The problem

A call to a service must be all or nothing, cost the same on any table, and stay out of the machine's scheduler and collector, where a bid spends half of its time.
It must still share purses, labels, receipts and a cut's work with plain Rholang. The code is `calculus/service-runtime` and `DirectCalls` in `ledger/state`.

Only the chosen side of each choice below was built. The others were set aside on paper, so they have no figures.

## Choices

| Choice | Why | Set aside |
|---|---|---|
| One B+ tree for all of a service's cells, rows and timers | A small service is one record, and its way out is one walk | A record for each row with an index of keys: two writes for a new row. One record for all cells: a small cell would rewrite a large one |
| Nodes are searched as the bytes that are stored, and never changed | Nothing is decoded, and undo puts an old array back. Leaves of 960 bytes lie in the store's own page | Decoded nodes, with an undo log of operations |
| A node goes when it is empty, and is never merged | Each row's deposit covers a leaf of its own, and depth grows only with the logarithm of all inserts | Rebalancing |
| A stack's count can only fall, and a transaction lists every stack that is in no cell or row | What is left in them goes home at the end, so no code need see where one is dropped | Drops placed by the compiler, which the checker would have to verify |
| `return` is a null that each term passes up | An exception through frames that are not inlined costs more than a call. Only an abort throws | |
| Direct calls run before the machine's part of a cut | Neither sees the other's payments, so the scheduler needs no change | Interleaving them inside the scheduler |
| The machine keeps the deposits of purses and long ids for both | One place decides when a purse closes | A second kind of purse record |
| Services take turns at timers | A flood in one delays no other | One queue by time |
| A receipt's `charge` goes by each purse's net change | Stacks carry no source. One who outbids himself sees the old bid as `returned` | Sources in every stored stack |

## Holes in the design, mended

- **A read of a cell or a literal costs two ticks, but may be 64 KiB.** Each is decoded once in a transaction, and a cell's size counts towards the cut.
- **Starting calls until the ticks fill the cut** lets the last overrun by a whole call. One now starts only if the work that it declares fits.
- **Comparing assumed methods** can take a millisecond for a tiny deployment. They weigh in the intake.
- **Tokens that reach a service after it has gone.** The design gave the heir a new kind of purse, which every client would have to learn. The way out now pays the heir the balance,
  and `estate` pays what comes later: the address is a hash of the heir, so it needs no record and no signature.
- **Rights that it held elsewhere** were lost in the first draft, since the heir could not speak for it. A call may now give that same `estate` as its caller, if the checker sees that its heir is the real caller.
  The merge and the clients need no change. Anyone may still pay an estate out, since an heir that is a service may have no code for it.

The reference model found two bugs in the first draft, which the ledger's invariants would have shown late or never: a removed row's deposit stayed held, and an estate's receipt had no debit.

## Costs

One thread's CPU for the whole ledger, from intake to state root, with 2 million purses in memory, 20,000 random payers and cuts of 400. Every receipt was `executed`.
The host's load average was 27 to 108 on 32 cores, so compare rows with each other. Ranges are the medians of two to seven runs.

| | µs a deployment | KB allocated |
|---|---|---|
| `Nil` | 11 to 14 | 6 to 7 |
| A plain bid, on 2,000 lots | 69 to 77 | 33 to 35 |
| A bid as a method, on 2,000 lots | 37 to 47 | 12 to 14 |
| Read and write a random row of one table of ten | 8 to 15 | 7 to 13 |
| The same, over 2,000 tables of ten | 20 to 29 | 9 |
| The same, in one table of a million | 24 to 35 | 9 to 16 |

**A million rows against ten:** 0.8 to 1.4 times when the calls of a cut write different records in both cases. Against one table of ten, whose one record is written once for 400 calls, it is 2.0 to 2.5 times, and once 4.4.
That misses the aim of twice. The difference is the store's read and write of one random record, not the tree's depth.

Of a bid's time, the evaluator with its reads is 10%, and the whole transaction 24%. Storing services' records is 21%, balances 13%, intake 10% and the merge 7%.
Two of a bid's three records are the index of what is held for each purse. So the aim of 5 µs a call needs a flat store, that index written once a cut, and reads fetched together. It does not need a faster evaluator.

That is the ledger alone. **For a whole validator it is 0.95 to 1.31 times.** One real validator on one core (`0823f72a`, 20,000 purses) took 8,000 calls a second, each of which read and wrote a random row, for 10 s to each table in turn.
All were executed. Its CPU for a call was 110, 88, 88, 75, 80 and 70 µs with ten rows, and 104, 97, 97, 99, 84 and 82 with a million. The first pair includes warming up.

A million rows of 500 bytes ran in a heap of 192 MiB, over a file in the page cache: 74 µs a call, against 101 over 2,000 tables of ten and 21 on one. A cold disk is unmeasured.

The 13 service specimens of `tollgate bench dearest`, each cut at the best of three runs, with no mutants:

| Dearest cut, ms | Warm | Cold |
|---|---|---|
| Small calls that move a stack (1,472 and 891 fit) | 63 | 61 |
| Small calls that add a row | 26 | 43 |
| Signatures, hashes or wide numbers | 33 | 35 |
| Hundreds of rows or timers in a call | 27 | 18 |
| A cut of the way out, or of timers | 5 | 16 |
| For comparison, plain calls to 1,024 and 844 contracts | 153 | 149 |

These specimens all call one service. Calls to thousands of cold services are not among them.
