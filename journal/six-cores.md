# Four validators of six cores

## The problem

The aim is 30,000 deployments a second with services, for two minutes at a p99 of 1 s, and 0.9 of that when half of them touch ten purses or one service. No one had run either.
**The first is missed:** one short run of three with full inlining passed, the one of two minutes collapsed, and two minutes at 24,000 gave a p99 of 1,378 ms.
The hot loads cost the limiting thread less than the usual one at the same rate, but no limit was searched, so the ratio itself is not measured.

## The runs

`tools/stages --cores 6 --contracts services`, on rented machines of 32 virtual cores, with 8 left for the generator. Each is one run with a new seed, after 33 to 45 s of warming.
"Stolen" is the seconds for which the cores waited for their host. Threads are in cores, at the busiest validator. Rows between rules shared a machine.

| Build | Offered; seconds | Carried | p50, p99 | `execute` | `bulk` | µs | Stolen |
|---|---|---|---|---|---|---|---|
| One core's inlining | 30,000; 15 | 24,962 | 1,344, 25,821 | 0.88 | 0.55 | 127 | 0.5 |
| Full inlining | 30,000; 15 | 30,231 | **482, 649** | 0.76 | 0.51 | 96 | 0.4 |
| One core's inlining, both hot shapes | 30,000; 15 | 30,080 | 472, 610 | 0.70 | 0.37 | 84 | 0.6 |
| Full inlining, both hot shapes | 30,000; 15 | 30,114 | 447, 570 | 0.63 | 0.20 | 79 | 0.5 |
| | | | | | | | |
| Full inlining | 30,000; 120 | 19,087 | 11,139, and a third unserved | 0.74 | 0.50 | 145 | 38 |
| The same | 38,000; 15 | 26,620 | 4,362, and a ninth unserved | 0.86 | 0.63 | 117 | 7 |
| | | | | | | | |
| With the door's later rules for retries | 30,000; 12 | 29,271 | 1,210, 13,000 | 0.94 | 0.59 | 128 | 26 |
| And the pace below | 30,000; 12 | 30,153 | 685, 1,693 | 0.80 | 0.62 | 110 | 0.9 |
| | | | | | | | |
| As it is now | 24,000; 120 | 24,028 | 478, 1,378 | 0.70 | 0.48 | 112 | 5 |
| Half on one service | 24,000; 12 | 24,074 | 438, 564 | 0.61 | 0.38 | 97 | 0.3 |
| Half on ten purses | 24,000; 12 | 24,067 | 415, 528 | 0.43 | 0.25 | 83 | 0.4 |

The audits were clean, but for the two with both hot shapes. Those left out the comparison with the plan, for a fault of the audit that is mended since, and their other findings were not kept.

## The limit

It is the `execute` thread, which takes 25 µs a deployment here, where a ledger alone took 14. So it is full at about 32,000 on a quiet host, while half of a validator's cores are idle.
In the run that passed, the loop took 0.41 of a core, the assistants together 0.54, block checks 0.29, the door 0.21, the collector 0.17 and the API 0.12. The generator took 3.9 of its 8.

| Stage | µs | Stage | µs |
|---|---|---|---|
| Signatures | 18.9 | Collector, compilers | 4.8 each |
| Tree | 10.9 | Decoding, admission | 4.4 each |
| History | 10.9 | Links, merge | 4.3, 4.2 |
| Contracts | 9.3 | HTTP, votes | 3.4, 3.2 |
| Intake | 7.3 | Receipts, saving, syncs | 3.1 together |

On one validator of six cores at 24,000, a cut's time on that thread was: calls and timers 38%, intake 15%, services' records and holdings 12%, the merge 10%, balances 8%, and receipts and the root 7%. Nothing in it is large by itself.

**Past the limit it carries less than at it.** A deployment then costs the thread up to 39 µs, and the merge and the tree grow most. We suspect calls of auctions that were shed: each waits for 30 s, is stored with its program, and is examined at every cut.
And history takes up to 24 µs where writing takes 3 or 4. We suspect clients that ask a second validator: it keeps eight cuts open, and decodes and hashes a whole one for any other receipt. Neither was profiled, and history also took 0.25 of a core in a run with only 226 second requests, against 0.08 on a lone validator.
At 24,000, the worst seconds all came in the first 25 of the measured time, for a cause that we did not find.

## What was tried

**Full inlining on four cores or more** is kept, with a third compiler thread. It took a tenth off `execute` in the one pair where both builds kept up. Two and three cores were not measured, and keep the limits.

**A pace that knows of cores** (the commit "Stretch cuts on several cores too") is taken out again. Cuts never slow on six cores: the pace takes one core's full cut as the largest, and a leader sees strain only as late timers.
With both mended, cuts fell from 19.5 a second to 11.5, and the run did not collapse. But its rival lost 26 s to the host, and its own waits missed the aim. It was tried again, below.

**Not built:** hashing beside the next cut, which could take about a fifth off the thread; reading services' records on all threads, 3%; and more API threads, which would gain nothing yet.

## The second attempt

**Both suspects were guilty.** On an overloaded lone validator, the delayed queue took a fifth of `execute`, and the door's questions 15%. From rules 6 a cut looks up the imports of only 128 deployments that have waited for over 16 cuts.
In a later overload the ration and the queue's candidates took 4%, and the merge's look at imports 5%. History's look-ups took 7% of the process, half of it to decode and hash whole cuts. That validator still carried only 19,244 of 30,000, against 14,852 before, with a generator that was late.

**Work moved off the thread:** the keys of imports, the inputs of calls, the reading of services' records and the notes for the store's journal now run on all threads. Holds and records are in flat tables.
A ledger alone on four shared cores went from 23.8 µs on its main thread to 21.4, with the same hashes. Itemised receipts, which came at the same time, add about 3%.

Rented machines again, with under 3 s stolen, and not audited:

| Build | Offered; seconds | Carried | p50, p99 | Cuts a second | `execute` | µs |
|---|---|---|---|---|---|---|
| Before | 30,000; 45 | 29,998 | 476, 717 | 19.5 | 0.73 | 93 |
| After, with the pace that knows of cores | 30,000; 120 | 30,005 | 675, **1,798** | 11.8 | 0.74 | 97 |
| The same, half on ten purses | 30,000; 30 | 30,016 | 455, 772 | 17.2 | 0.50 | 76 |
| The same, half on one service | 30,000; 30 | 30,721 | 678, **2,682** | 12.5 | 0.69 | 89 |

So two minutes no longer collapsed, but the thread was no less busy than before.
**The pace is out for the second time.** Slower cuts saved the thread nothing, and the door waits for it between cuts: its usual wait rose from 48 ms to 120, and a tenth of the clients asked a second validator.
We had put it in on a pair of runs on an overloaded host, where it carried 26,048 against 19,285. That was a mistake, since its rival had twice as much time stolen.

**Without the pace, 30,000 is missed too.** One run of two minutes, with a clean audit and 56 s stolen, carried 30,176 a second at a p50 of 586 and a **p99 of 11,739**, and left 3,150 unserved. `execute` took 0.82 of a core.
It fell behind while warming, and recovered by itself 40 s into the measured time. In the last 70 s no second's p99 reached 1.2 s. The hosts differed, and the run from before was short, so the case against the pace is not closed.

**Our first ration was wrong.** It also passed over calls that waited for funds, which overfilled their queue and let free waiters stall a purse. A tester found it before any release.

**Judged not worth it:** hashing beside the next cut, which needs an overlay on every read, and running calls speculatively in parallel.

## A larger cache of cuts

Eight open cuts are 0.4 s, and clients who ask a second validator do so for seconds. The commit "Keep the cuts that clients ask for again, packed" kept up to 64 MiB of them encoded, with their trees. **It is taken out again.**

Old and new ran in turn on one rented machine, at 34,000 a second for 15 s after 27 s of warming. They were profiled, and not audited.

| | Before | Packed |
|---|---|---|
| Carried | 24,885; 33,925; 34,068 | 34,195; 34,239; 34,229 |
| p50 | 1,680; 542; 523 | 625; 595; 569 |
| p99 | 28,960; 1,843; 1,483 | 1,041; 790; 1,454 |
| History, µs | 14.7; 12.6; 7.6 | 11.5; 11.5; 9.8 |
| `execute`, in cores | 0.88; 0.82; 0.83 | 0.89; 0.91; 0.86 |

The first old run had a late generator and the most time stolen, 5 s, and left 2,556 unserved. The p99 was better in each pair. But history cost no less, which was the whole idea, and where both kept up the median was worse. Three short pairs cannot tell that from chance.
On four overloaded validators of one core, look-ups took under 1% of the CPU before the change, so it cannot mend their warm-up. One pair of runs there carried 7,119 of 8,000 before and 6,115 after, both with a late generator.
Most of history's time there went to adding receipts, and over half of that to finding and indexing their topics.
