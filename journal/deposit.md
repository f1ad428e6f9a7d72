# One deposit for all that is kept

## The problem

Under rules 3 the network held 6,506 open auctions, since each booked a floor of 24 KiB in a room of 256 MiB. Five bookings of 3 tokens took
the free room for ever. A program past its floor faulted when strangers filled the room, and an escrow that paid eight new addresses kept its pot
for good. Floors, bookings, price bands, pins and lodgings came to 1,500 lines, and users had three numbers to guess.

A deposit has to be known before acceptance, from proofs that say nothing of bytes and cannot change. That is the whole difficulty: the freight
examples keep some 30 bytes a step, and one step can keep 32 KiB.

## What to take at acceptance

In units of 256 bytes. The bounds and the last two columns are from `tollgate run`. The other two designs were not built, and their columns are
arithmetic on the bound.

| | Bound | Worst case, 32 KiB a step | Flat, 256 bytes a step | **Read off the code** | Kept |
|---|---|---|---|---|---|
| Transfer to a purse | 3 | 384 | 3 | **0** | 0 |
| Auction | 33 | 4,224 | 33 | **53** | 34 |
| Bid | 24 | 3,072 | 24 | **15** | 0 |
| Close | 11 | 1,408 | 11 | **9** | 0 |
| Payout of 50 rows | 587 | 75,136 | 587 | **198** | up to 50 |
| A loop of 100,000 turns | 500,009 | 64 million | 500,009 | **10** | 0 |
| 1,000 turns of `acc ++ "x"` | 7,011 | 897,408 | 7,011 | **202** | 0 |
| A recursion 32,768 deep | 327,695 | 42 million | 327,695 | **163,862** | 0 at its end |
| 2,000 small messages | 7,007 | 896,896 | 7,007 | **6,579** | 4,000 |
| 1,000 copies of a 30 KB argument | 6,125 | 784,000 | 6,125 | **124,423** | 120,000 |
| 1,000 copies of a text doubled to 32 KiB | 10,119 | 1.3 million | 10,119 | **437,662** | 131,000 |

The worst case asks 128 times the bound, and is still not sound: a park can copy 256 values in one step. The flat rate is the simplest, but a
ten-line program keeps 20 times what it paid for, and a loop that keeps nothing pays on every turn.

What was chosen is the potential method with one number for a whole program. A run's growth is the sum over its activations of what each
publishes less what it takes, so the highest ratio of that to steps, times the bound, covers it. Bodies are taken one at a time, in one pass, with
no flow analysis. Sizes are the weak part. Counting every copy of a value as 64 KiB would make a sealed bid put up 256 units, so a copy counts as the
largest argument or literal unless the program can double a value.

At 1 token a unit, the examples' bound and deposit come to 1.2 to 2.7 times what they spend and hold. A reveal that finds no bid comes to 5.8, and
its bound alone to 3.5. At a real network's price no estimate could keep calls within three times, short of an analysis that shows a bid to
keep nothing: a call puts up 3 to 30 units for one cut.

| Also considered | Why not |
|---|---|
| The signer states a budget from a dry run, as in Sui | The state changes between the two, and the run then faults. Released clients could not sign one |
| Tolls for space, inferred and checked like tolls for steps | It needs new proofs, which changes every program's hash |
| Take what is missing from the payer's purse afterwards | No one signed for it, and an attacker's purse is empty |

## When the estimate is short

No estimate is sound for old programs. A funding slot turns money into steps that no bound counts, and an open name leads to code that the sender
never saw. Two files are enough to use either. So something must happen to a run that outgrows its deposit.

| Option | How it breaks |
|---|---|
| Always fault | An honest program that copies a large value faults on an empty ledger |
| Always forgive | The work meter alone allows megabytes a second, so the ledger fills in hours for the price of the steps |
| Slow the run down, by a rate for the whole network | An attacker uses up the rate. One slow call then blocks a contract's queue and all its escrow, which is worse than a fault |
| A grace for each deployment | Deployments are nearly free, so it is the same as forgiving |
| Raise what is put up once much is unpaid | It does not stop a long run that is already accepted, and the attacker raises everyone's price |
| **Forgive until an eighth of the capacity is unpaid, and then fault** | Chosen at first. The disk is safe, and runs within their deposits never notice. But anyone can arm it, so [such a run now waits](lending-room.md) |

Two simpler forms of that rule broke on paper. Comparing an activation's terms with its run's tokens would fault the timer of an auction from rules 3,
which has no deposit and only shrinks. Crediting what the activation took would let a message grow from turn to turn without ever being stored. So a
run has a running allowance within each cut, and carried tasks pay like terms.

## Whose deposit a term takes

| Option | Why not |
|---|---|
| Refund the old term, and charge the caller for the whole new one | Every caller of a contract with a 64 KiB map must put up 64 KiB |
| Use whatever the run set free first | A seller's deposit pays for the order of the buyer who took its offer |
| Settle once, from the difference that a cut made | A large entry that is rewritten in the same cut falls to the wrong caller |
| **The same channel first, then the run's own, then the rest** | Chosen. Units of 256 bytes keep a term's depositors few |

An empty stack counts as a filled one. Before that, an auction's first bidder had one unit held until the close, long after it was outbid.

## What it costs

In a profile of `bench ledger` on a shared machine, 17% of a cut's samples were in the deposit's code. Half of that is looking up balances, one
at a time: of payees, to see whether they are new, and of purses that paid, to see whether they are empty. Those pages are written later in the cut
anyway, but on a cold state the reads should be batched with the merge's. Reading a program takes up to 96 ns a byte on the hostile families, most of it
building literals, which a run then uses.

## Purses

A least balance would change what a transfer delivers. One pool for all purses would let those of the genesis draw on others' deposits. So a purse
that a payment opens gets a record that holds its opener's deposit. Tokens that come home would reopen an emptied purse with no one to pay, so a purse
ends only when nothing is held for it either. The cost is a second record for each opened purse.
