# A block waits as its bytes

**Problem.** Blocks are checked as they arrive, so that a cut finds them done, and all that the check made was kept: about 45 objects for a payment, and up to 100 times its bytes for a liar's choice. [That halted networks](bugs/liars-blocks-fill-honest-heaps.md).

**Chosen.** After its check a block is a `PackedBlock`: its payload, a bit for each invalid entry, and two arrays that hold each valid entry's id and fuel bound. The doors' books see the decoded entries once, as the check ends. The worker decodes them again as their cut runs, and the ledger makes the calls.
`Authorized.Ids` keeps the rule that only a check makes an `Authorized`: it gives one back only for a deployment with the id that was checked. An attached program comes from the cache of 1 MiB, or is checked again.

| Option | Verdict |
|---|---|
| Drop only the calls | Not enough. Attached programs took 36 times their bytes |
| Keep what is decoded up to a budget for each lane | Not built. It needs a measure of the heap that each kind of object takes, and has two paths, of which honest traffic tests one |
| Decode when a cut is final | Not built. Up to 10 MiB of final cuts wait to run |
| Make no call in the check | Not built. Doors weigh other lanes' entries by their fuel, which only the call yields |

**What it costs,** in µs of CPU for each payment, on one thread with warm caches, as the best of 60 passes over 16,384. A deployment takes 114 in all.

| Payments in a block | Packing | Decoding again | The second call |
|---|---|---|---|
| 2 | 0.21 | 1.10 | 0.45 |
| 2,048 | 0.08 | 0.97 | 0.17 |

The last two fall on the thread that runs cuts, or on its helpers for a large cut. Against that, the collector no longer copies decoded entries while they wait, and the ledger finds them in its cache. Neither was measured, nor was a whole validator, nor a call of a service.

**How it goes on.** [Rows over a block's bytes](rows-over-bytes.md) took the first two of these steps, in part, and replaced `PackedBlock`. This was the first step toward a deployment that stays flat from its socket to its receipt. `PackedBlock.unpack` is now the one place where a cut's entries become objects, and each step takes a reader away from it.

1. Keep more columns beside the ids: each entry's offset, payer, window, program and weight. The check has them all.
2. Let the doors' books and `BlockCosts` read those. They are the only readers of what the check decodes, so it can then work on offsets, and the first decoding goes.
3. Let `Intake` weigh entries, and drop the stale and the copies, from the columns. Only what a cut judges is then decoded, which also bounds the calls of a lying leader's cut.
4. Give `Call` its arguments as a range of the payload, and let receipts and history copy from there. Then `unpack` goes.
