# The door without the ledger's thread, and its books in rows

## The problem

On 300 validators at 10,000 a second, a deployment spent 28 ms at the door, and 65 at a tenth of the doors. Its checks take well under one. It waited for the thread that runs cuts, which was asked for balances and judged ids between two cuts of 44 ms.

And HTTP and admission took 14 µs of CPU for a deployment, against a floor of 1. That has two parts, which scale apart:

| | Paid for | On four validators | On 300 |
|---|---|---|---|
| The books | Every lane's deployments | A seventh | Nearly all |
| Requests | Our own clients' | The rest | 1% of a core |

**Counted, for a request:** one read and two writes of its socket, and ten crossings between threads (API, loop, execute, loop, door, loop, API; later loop and API again, and a timer).
**For each deployment of any lane:** four look-ups in flat tables, nine in hash maps, two new map entries, and about ten readings of the clock.
The floor of the books is three cache misses in company: its id when it enters, and its payer then and when it has run. That is about 0.1 µs.

## What changed

These are µs for a deployment, from the profiles of four validators of one core at 3,500 service calls a second: `ffde0a95`, and `785c347b`. Each is one run on a machine so crowded that all times are about double. Signatures, which did not change, took 27.7 and 28.3. Neither run kept its p99 under a second, and both generators were late.

| Change | Before | After |
|---|---|---|
| The glimpse: the door's questions on the thread that runs cuts | 1.4 | 0.1, and 0.5 on the door's thread |
| Rows: entering others' blocks | 1.3 | 0.8 |
| Rows: a cut's review | 2.4 | 1.5 |
| A request is screened as one batch | 1.8 | 1.4 |
| A streamed receipt is copied from the bytes that were hashed, and not weighed and encoded again | 2.5 | 1.0 |
| All of admission | 12.7 | 12.1 |
| All of HTTP | 20.5 | 22.4 |
| **The usual wait until a deployment is admitted, in ms** | **131** | **46** |

So what is paid for each deployment fell by 4.6 µs, and what is paid for each request rose and hid most of that. Why it rose is not known. On full cores of a quiet machine, where requests are fuller, HTTP fell from 11.8 to 8.8 and admission from 11 to 7.8. That is 0.8.0 beside `77f2dd38`, the median of three runs, with other changes too. **The stages were not halved.**

Later the books stopped reading a usual receipt's objects, which had been 0.9 µs of 179. That was not timed again, and nothing was run on a large committee.

**In an overload,** with 12,000 offered, 5,212 a second were carried on full cores, at 183 µs each. At 4,500 the same build took 179, so shedding cost little. Screening took 2.7 µs beside 19 for signatures, against 10 beside 27 in a milder overload of `ffde0a95`.

**The glimpse.** The door needs no exact answer, since no cut's result depends on it. It only must not let in what it would have kept out, in any number. So its own worker now reads balances from the tree's pages under their locks, and judged ids by their first 63 bits, while cuts run. Each cut leaves a `Glimpse` with the few facts that do not change within one. That can only say yes. If any of a batch is in doubt, the ledger is asked as before: an account's signer, a long window, a copy, a new program, a purse that is empty or only on disk, or a queue of 256 or more.

**The books.** A deployment is one row from its block to its certificate. A receipt lands that row, which holds the payer and the cost, so a cut's entries are read only if some did not run. New rows are written one after another behind a small index. Blocks that were checked together are entered together, since in a large committee each holds one or two. The clock stands still for a batch.
With the old fading of sums, a model of four doors in an overload gave the very same waits as before, on 24 seeds.

## Not built, and what failed

- **Fading by eras.** Sums were kept as of the start of a minute, so that no row needed an exponential. That saves about 0.1 µs. The same 24 seeds had the same mean wait, but one that a test uses went 5 ms past its limit. It was taken out.
- **Books only for our own deployments.** Ranks are the defence against a flood that is too thin for any one door to see, so each door must count all.
- **A wrong guess: that the work for each deployment was the cost.** HTTP is nearly all by the request, on cold caches, and a fifth of it is the kernel waking the client.
- **Requests 20 ms apart, in place of 10, from a client with hundreds a second.** In one pair of unlike runs, HTTP's share fell by about a ninth. That is under 1% of a deployment for 5 ms more of waiting, so it was not kept.
- **Leaving out the frame that says `pending`.** It is a sixth to a quarter of HTTP. But clients of earlier releases take its absence for a dead validator, so it needs a new parameter, and helps only senders of hundreds a second.
- **Turning a batch away before it is decoded.** Who is shed depends on each payer's rank. Only marked retries can go whole, as they already did.

## What stands in the way

A request still costs three system calls, eight crossings and Netty's parser, and runs too seldom to stay in the cache. Only fuller requests lower that, and they add to the wait.
