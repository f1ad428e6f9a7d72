# Room: a ceiling on what programs keep

This is release 0.1.0's design. [Booking](booking.md) closed the holes that it left open, and [the deposit](deposit.md) replaced both.

## The problem

One token could keep 30 KB for ever, and a cut could store 540 KiB. So one user could exhaust every validator's heap in about a
minute, and again after each restart. A plain ceiling trades that for another harm: whoever fills it breaks everyone's contracts.

## Options

Only the last was built; the others were reasoned about.

| Option | Why not |
|---|---|
| A deposit for each stored byte | The only one that free keys cannot get round, and still the real cure. It changes the calculus, every proof and the receipt |
| Refuse in the merge | The merge cannot tell what a run will keep. Its bound times 32 KiB would refuse a payout, and a signer over its share could not send the call that frees it. A root that faults is as certified, costs a few steps, and changes no format |
| Evict the largest | With many small keys, the largest is the honest one |
| Count the stored records | They are shared by content, and the heap is not: 1,000 equal slices are one record and 1,000 arrays |
| Charge the caller | A hog can then make another's contract fault half-way at a moment of its choosing, and a contract can fill its callers' shares |
| A share that is a fraction of what is free | Nothing is evicted, so what is free falls geometrically: at 1/16, about 110 hogs leave nothing useful |
| **Charge the signer of the code, with shares in steps and a floor for each deployment** | Chosen. A contract that stores callers' data can be filled by them, and about 300 keys fill everything |

The floor is what protects a running auction: it is counted whether used or not, so no one else can take it. A floor alone was
not enough. A bid has no floor, and a full lane must park a receive before it can shrink, so one term that meets its partner at
once may pass. That opened a hole on paper: a term that passed could be traded for one that stays. Only terms from earlier runs
now give credit. Calls that wait in a queue count against their senders, or a flood of bids would use up the auction's floor.

The flood's own bloated programs would have filled the room from 1,000 keys: 3 of the 19 valid families park something, and so
keep their whole program. Hence the separate quarter for large programs. Programs are also shared in memory now, since the
launcher's cache of 64 could make any number of copies of one that was counted once.

## Is the count true?

`Measurements heap` in the ledger's tests fills one share of 32 MiB in 12 ways, and compares the live heap, state tree included.

| Real bytes for each counted one | Live | Restored |
|---|---|---|
| Long texts with one letter outside Latin-1 | 0.97 | 0.98 |
| Lists 60 deep | 0.63 | 0.64 |
| Joins, each on new open names | 0.61 | 0.60 |
| Ints on one name | 0.38 | 0.53 |
| Quotes | 0.31 | 0.32 |

Code was the wrong guess. A decoded program takes 4 to 36 times its bytes, and its literals more once they are values. At 48 a
byte, nested literals took 1.43 of what was counted; at 96, 0.76. That showed three more holes beside the machine. The delayed
queue counted programs by their bytes, so 32 MiB could be 1.1 GB, for free; they now weigh 16 times that. The program table
went from 4 MiB to 2. And each carried run could keep its own 256 Ki characters of output.

The freight workload at 8,333 a second, for 630 s of cut time, counted at most 112 MB after its first third, and no activation
lacked room; a 30 s run peaked at 117 MB and ended on the same state hash as before. It would have kept 200,000 retirements, so
only the last 32,768 are remembered.

## Purses

Each deposit to a new address took about 50 bytes for ever, and nothing bounded their number. Only the last option was built.

| Option | Why not |
|---|---|
| A least balance, or a fee for opening | The real cure, since it prices a place. It changes what a transfer costs, and every refund could fall below it |
| Refuse in the merge | Addresses are computed as the program runs |
| Count only balances | Empty a purse into escrow, give its place away, and drop the tokens: either the ceiling breaks or they cannot get home |
| Send a deposit that has no room home, and go on | A contract would hand over goods that were never paid for |
| **Count balances and the homes of held tokens, and fault the activation** | Chosen. Both numbers follow from the stored state, so no format changed |

An address that is both counts twice, which errs on the safe side and needs no look-up. Nor is a payee looked up while the cut's
payees would fit even if all were new, so far from the ceiling a deposit costs only an entry in a list.

The first guess was 4 million. The store's tree, grown a purse at a time, took 101 MiB at 2 million, 157 at
3 and 230 at 4. With 256 MiB of room, 4 million would leave about 50 MiB below the 70% of the heap where marking starts, for
everything else. So it is 3 million. No validator has been run with both ceilings reached.

Still open: a place costs one token, so one user can take them all. An auction whose proceeds have no purse then faults as it
closes, and keeps its leading bid; `PurseCeilingTest` pins that. A contract cannot catch the fault.

## Bursts

`Measurements bursts`: the worst cut with one signer's whole share in it, state hash included. CPU time of four rounds, the
first one cold, on a shared host.

| | ms |
|---|---|
| A new contract meets 16,000 messages, now 256 at a time | 106, 44, 25, 22 |
| Retiring with 16,000 messages | 66, 27, 23, 22 |
| Sending home a stack of 60,000 purses' tokens | 175, 144, 118, 112 |

Other signers can park on a program's names too, so a retirement is bounded only by the whole room, at about eight times that.

## What it cost

`bench ledger` on a quiet 32-core AMD EPYC, in deployments a second.

| | Runs |
|---|---|
| Before the ceiling (7039fb3), 21 s | 31,609; 25,974; 33,554 |
| With it (f466aa5), 21 s | 25,443; 28,977; 24,962 |
| With it (f466aa5), the default 45 s | 26,713; 29,674; 27,107 |
| **Books only for tasks that last (6a6262a), 45 s** | **33,975; 32,212; 31,143** |
| 7039fb3 with huge pages, touched beforehand, 21 s | 29,543; 32,675; 30,648 |
| f466aa5 with those, a 24 MiB young generation and compact headers, 21 s | 27,711; 26,090; 24,475 |

Most tasks are done before anything asks about them, so they now enter only the agenda; a plain call makes no resident; and a
channel that has just been emptied stays open for the state that is about to come back. The JVM's options made no difference
that shows. The goal of 100,000 is missed by a factor of three: the machine takes 53%, the store 25% and the merge 7%, no
line is above 5.2%, and the top ones are first touches of cold memory.

The same three runs of 6a6262a gave:

| | Runs | Must | Goal |
|---|---|---|---|
| `bench merge`, 300 × 2,000, ms | 339, 348, 332; worst single 388; 8.8 to 9.3 times a tenth | 500 | 150 |
| `bench check`, 1 KiB, worst ns a byte | 27.0, 27.5, 26.8 | 50 | 15 |
| `bench check`, 64 KiB | 29.6, 28.9, 29.7 | 50 | 15 |
| `prove` on five auctions side by side, 205 lines, s | 0.69, 0.63, 0.61; 0.60, 0.63, 0.60; 0.59, 0.71, 0.57 | 1 | 0.5 |
