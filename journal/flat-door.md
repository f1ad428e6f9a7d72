# The flat path, second part: the door, the books and the checks

## The problem

At 5,000 a second with services, on four validators of one core, the path from socket to block and back took 49 µs a deployment against a budget of 20.
Three quarters of a validator's deployments come in others' blocks, so the books and the checks matter more than the door. The time lay in look-ups, which we took for cache misses:
a payer was six objects in a linked map, and its key's table lay behind eight pointers.

## What changed

Figures are µs a deployment, from the profiles of `tools/stages` at `3b87510a` and `53bf465d`, one audited run each. Other work landed between them, so only these stacks are compared.

| Change | Before | After |
|---|---|---|
| Payers and executed ids are rows in flat arrays (`RecentRows`), and the pool finds each bound | 5.4 | 2.4 |
| A request's waits begin where it is admitted, so it crosses to the loop once. Its bytes are decoded before that | 3.1 on the loop | 1.5, and 0.9 on the API's thread |
| The status is renewed for cuts and questions, and not for each flush | 1.1 | 0.5 |
| The pool makes each call, and hands it to the ledger | | 1.3, which the ledger is spared |
| A memo of signatures replaces the cache of 512 verdicts | 0.6 | 0.7, and it holds 64 times as many |
| A receipt's heap is booked only if it has to wait, and a frame is not copied | 0.9 | 0.3 |

The memo's key is the hash of key, signature and message, so a copy with or without its program is not verified again. Two threads that meet one signature at the same moment may both verify it.
Checks of 128 entries or more are shared among the cores. That was tested for its results, and its speed was not measured.

**Signatures.** Loading table entries was two fifths of a verification. Tables are now read ahead, signs are found a word at a time, and up to 64 signatures share an inversion.
`SignatureBench`, with both versions side by side on quiet cores, twice:

| Uneven keys | Before | After | And no bounds checks in the Vector API |
|---|---|---|---|
| 64 at a time | 10.7, 11.1 | 8.6, 9.2 | 8.9, 9.5: not taken |
| 8 at a time | 13.0, 12.3 | 10.5, 14.0 | 10.5, 13.3 |

**One validator of four had lost its vectors.** It won the first race narrowly, lost the next, and never raced again. That put the run's signatures at 24.8 µs. Later trials now go on.

## The stages

Audited runs of 30 s after 40 or 45 of warming, each with a new seed. They were not run in turn, and the later builds have others' changes too.

| | Base, 5,000 | `53bf465d`, 5,000 | Later, 6,000, twice | With fuller batches, 8,000 | Budget |
|---|---|---|---|---|---|
| Signatures | 16.9 | 24.8 | 14.9, 14.7 | 12.0 | 12 |
| Decoding, and after the base the call | 10.9 | 9.3 | 9.5, 8.8 | 7.1 | 3 |
| Admission | 10.7 | 7.3 | 6.8, 7.1 | 6.3 | 5 with HTTP |
| HTTP | 10.8 | 10.8 | 11.0, 10.1 | 6.8 | |

The run at 8,000 failed, with a p99 of 1,097 ms. **Only signatures meet their budget,** and only there. HTTP is nearly all by the request: parsing, two or three writes and the wakes, each on cold caches. At the peak a request holds one or two deployments, and HTTP takes 66 µs and admission 29, of 685.

## Not built, and what failed

- **A deployment as offsets into its block.** Reading the objects is 0.5 µs, and the ledger wants them. Only the id is now hashed from the bytes. A test changes each byte to show that an intent has one encoding.
- **The books off the loop.** They would be 7% of the loop at 30,000 a second, and another thread would add two crossings to each batch.
- **The door's question off the execution thread.** It takes 1 µs, and nearly every batch has a payer whose balance is needed. It wants a state that any thread can read.
- **One path for a frame's receipts.** They already share a certificate, and their paths take 0.14 µs.
- **Training on services too** was tried, since compilers are the largest stage. They took 19.1 µs against 20.9, and the process 143 against 141, so it was taken out again.
