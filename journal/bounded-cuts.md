# Bounded cuts: a meter that counts everything, and three buckets

## The problem

A proof bounds tokens, and a token bounds nothing that a validator spends. [The first meter](machine-scheduling.md) counted evaluation, and
left out what follows from it. On 0.3.0, 1,000 deployments of 32 tokens printed 1.1 GB in one cut and ended every validator, again on each restart. One message
woke 13,000 readers in one arrival, for 5 to 10 s. A retirement and a stack of many purses were not sliced either, nothing limited the deployments in a
cut, and the budget was for a cut, so quicker cuts meant more carried work.

No price fixes this, since a cheap message sets off reserves that others parked. So the meter must count everything, and everything long must be able to stop.

## What we chose

**Everything counts, in the one currency.** Text in a receipt costs 8 ticks a byte, about ten times its time, which bounds receipts without a second budget.
A new term counts its storing at once, and gives that back if it is used up in the same cut. Charging at creation with no refund would make a loop that carries a list
pay for storing it on every turn; charging at the commit would bound a second, but not a cut.

**What is long can stop.** An arrival keeps a cursor, and the rest of its activation's sends wait behind it in one task, which goes back to the front of the queue. At the back, as
the old deferred sends went, the order of a run's output would depend on where slices end. One task, and not one for each send, since writing a task costs as much as the send that it puts off.
Payments, retirement and the search for garbage are tasks too. Burning or rehoming a long stack takes its tokens at once, and lowers the old homes' held totals later.

**Three buckets, refilled by ledger time**: first slices, timers and long runs. With one, a long run whose activations overdraw it by 20 ms would leave five cuts in six with nothing for timers.
Each is stored as the time at which it is full again, so an idle cut still writes nothing. A cut counts as a millisecond more, so work goes on while clocks are held back.

**Slices are fixed beforehand,** from the pool, the payers and their counts. Long runs share by payer in virtual time, since turns of equal number give a
program with 20 ms activations a hundred times the work of a loop.

**A cut takes in 2,048 small deployments,** with bytes and names weighed. The rest are dropped unjudged, since delaying one costs nearly as much as running it.

## Deadlines

On 0.3.0, junk calls and a jam held an escrow's confirmation for four minutes, and its deadline fired first. The options:

| Rule | Why not |
|---|---|
| One order for everything, by time | One endless run holds every deadline, and a million timers hold every deployment |
| Each author orders its own calls and timers | A call that is still in its own code, or in a second contract, is not there yet |
| A deadline waits a fixed time for earlier runs | A jam longer than that wins, and one long run makes every deadline that late |
| A deadline waits for runs that import its contract | Anyone can then delay any contract, and names also travel in messages |

We chose the second, and added a claim that is measured in a run's own work: every timer waits for earlier runs until each has had one whole slice. Others cannot use that up, and
the wait is bounded by how many such runs are let in: 2,048 slices at a fifth of a core, or 13 s, if as many payers attack at once. Late calls fire the contract's overdue timers themselves, and messages queue *before* they are paired,
or they would take a receive that its deadline should have removed.

The first version let a call that waited behind a long one give up its claim. A test with 300 long junk calls in a second contract then missed its deadline. Keeping the claim would let
two deployments delay every timer by 10 s, and never waiting would break up every long call. So it waits, and is recalled when any later timer falls due. On a busy network that is at once.

Timers are swept in laps with a share for each author and signer. With 5,000 signers due together a later timer was 650 ms late, and with a million timers of 40,000 signers it had not fired after 58 s. So
half of a backlog's work now goes to the latest.

## The search

`tollgate bench dearest` runs 45 known dear programs through a ledger, and then mutates the term, operand, repeats, turns, number of deployments and programs, and timing of the record holders.
Times are one thread's CPU, the least of three runs, with the store in memory, on a 32-core host under a load of 40 to 95 from other work.

| The dearest of 145, with `--mutants 100 --seed 2` | | By |
|---|---|---|
| Time for a token | 499 µs | `toSet` of a long nested list |
| Time for a tick | 20 ns | A plain loop, which is tried first and may still pay for compiling. Comparing nested lists takes 18, and most 5 to 13 |
| Allocation for a token, and for a tick | 523 KB, 36 bytes | `toSet`; 256 distinct programs |
| Receipt bytes for a token, and for a tick | 10.7 KB, 0.12 | Printing a list |
| Receipts of one cut | 0.99 MB | Events. The specimens' runs do not all end in one cut, which could add 3.3 MB of output that was kept back |
| Allocation in one cut | 194 MB | A full cut |
| One cut of up to 1,024 deployments | 104 ms | 64 arguments of 60 KB. The next took 91 and 71 |
| **One cut** | **275 ms**, 15.6 million ticks | A full cut of loops that park, behind another |

`BenchesTest` holds each known program to 10 million ticks and 2 MiB of receipts in a cut, and `BoundsTest` holds each kind of burst to counts of ticks and records.

It found one hole. A program's bytes were weighed with its first user, who could be the one left out of a full cut, so 256 large programs came in for nothing: 442 ms. Programs now have their own part of the
intake. A test of the quarter found another: passing over a timer loaded pages that no bucket paid for.

| Input | 0.3.0 | Now, on a devnet of four |
|---|---|---|
| 1,000 deployments print 1.1 MB each at one time | Out of memory, and again on restart | All stay ready, at 27 to 65% of a core |
| One message wakes 13,000 readers: the longest wait for a height, where an idle network cuts every 400 ms | 5 to 10 s, and 20 s for a dry run | 0.6 to 0.8 s for either |
| A confirmation behind 1,800 junk calls and 200 busy programs | Four minutes, and refunded | 2 s, and paid |

## Ending a cut by the meter

Counting entries cannot bound a cut. 2,048 payments take 4.8 million ticks, and 2,048 loops that park took 18.7 million.

| Option | Why not |
|---|---|
| 1,024 deployments | A block of 2,000 payments would not fit, and half of the 253 ms that 2,048 openings took on cold state is still too much |
| Weigh by the proved bound | A call with a bound of 5 sets off reserves that others parked |
| Accept all, and carry what there is no time for | Carrying a run costs as much as running a payment |
| **Judge a prefix of the merge's order, as long as the meter allows** | Chosen. Each ruling rests only on earlier ones, so nothing is run and taken back |

Deployments that may run on several threads start in batches, each about half of what would fit. In a large cut each payer's first eight go first, or one payer could fill the prefix.

The search now starts from a ledger in a file. With `--cold` that has 2 million purses and 131,072 contracts, and is opened anew before each cut with only the top of its tree read. Times are one thread's CPU in ms, the least of three runs, on a
host under a load of 40 to 90. The file was in the page cache, so waits for a disk are not in them. The cold figures from before had 98,304 contracts.

| 2,048 or more offered | Small ledger, before | Now | Taken | Cold, before | Now | Taken |
|---|---|---|---|---|---|---|
| Payments | 28 | 42 | 2,048 | 53 | 52 to 60 | 2,048 |
| Calls, each to another contract | 85 | 67 | 1,024 | 138 | 73 to 96 | 847 |
| Openings | 154 | 122 | 1,275 | 253 | 59 to 83 | 748 |
| Loops that pay new purses | 223 | 116 | 636 | 217 | 78 to 88 | 382 |
| Loops that park new names | 228 | 104 | 437 | 238 | 66 to 77 | 263 |
| Plain loops | 196 | 73 | 618 | | 47 to 66 | 372 |

`--mutants 100 --seed 2` found nothing over 123 ms on the small ledger. On the same host an honest cut of 1,000 freight deployments takes 75 to 85 ms. It is 7.2 million ticks, which is why a small ledger's limit is 8 million:
at 5 million, a quarter of 20,000 a second was left out. A large ledger's limit is 5 million.

What we had wrong:

- **The honest rate was already capped.** At 20,000 a second the freight workload collapsed, with 72% left out. Many of its calls need over 4,000 ticks, the pool could not finish them, and prompt runs took every vacancy. At 8,000 it is 0.1%. The cut's limit is what made that safe.
- **Imports are read before anything runs.** 512 calls of eight imports used up the cut in the merge, and 63 ran. At 2 for each import such a cut still took 110 to 149 ms cold. With 3 for each further one it takes 77.
- **The end of a cut was not counted ahead.** Storing new names for the collector took one from 8 to 12 million ticks.

## What misses

- **A small ledger's dearest cut takes about 120 ms on a busy host.** It has not been timed on a quiet one.
- **A large ledger takes about 750 freight deployments in a cut**, by their ticks. A leader's 512 KiB holds more, and what is dropped must have its signature checked again.
- Waits for a disk are not measured. Timers and long runs pay 3,000 ticks more for each page of a large ledger, but slices must not grow with it, or honest calls would stop fitting them.
- Loading one page loads every program that its names belong to, and filing a term's names writes to each owner's table. Neither can stop half way.
- The delayed queue is examined whole in each cut, which leaves less for the rest.
- A newly long run can wait for one turn of every other payer that has used less.
