# Booking: room is sold at acceptance

This holds under rules 3 only. [The deposit](deposit.md) replaced it.

## The problem

[Release 0.1.0's ceilings](room.md) had no price, and were applied as programs ran. Three harms followed.

- About 300 funded keys could fill the room, and a million tokens the purse table, for good. Under `load --hostile` on 300
  validators, 8 honest deployments were accepted and then faulted with `no-room`.
- In a full purse table, an auction whose proceeds had no purse faulted as it closed, and its leading bid stayed locked.
- Apart from room: an event did not say who emitted it, so the example bidder needed two more look-ups to believe "won".

A finite table and a rich enough hog must shut someone out. What can be had is that it happens before execution, that what
was let in is safe, and that the hog pays. Only the last option of each table was built; the others were reasoned about.

## Room

| Option | Why not |
|---|---|
| A share in proportion to tokens | With 2 million equal purses, a purse's share is 128 bytes. Unless the tokens are locked, one balance can stand behind every key in turn |
| Expiry, or evicting the least staked | It ends an honest program that was accepted, which is the harm to be cured |
| Make an activation wait for room | It blocks its author's queue, so the claim that would free room waits behind the post |
| Each call brings a deposit for what it makes a contract keep | The contract then decides when a stranger's unsigned deposit comes back. And a full room would refuse the calls that empty it |
| Deposits that ride in each term's fuel | No new record, but a floor and a program have no term to ride on, and one user's deposit could be burnt as another's fuel |
| A deposit that returns after a fixed time | The hog gets it back and keeps the room |
| A new field in the intent | Every client, and the door, would change. A parameter is signed already, and every client can pass one |
| **Book a floor at acceptance, with a deposit once the room is crowded** | Chosen |

The first design refused to judge room in the merge, because it cannot tell what a run will keep. It need not: it books a floor, and
promises only that. The floor follows from the arguments, and a program that grows says so with `roomBytes`. What can keep nothing is told by
a walk of at most 64 terms, so bids and claims are never refused.

The first five-eighths are free, so an ordinary network moves the same tokens as before. The price doubles in steps, since no
flat price both deters a hog and suits a seller: the priced part holds only about 800 auctions with their program. A token has no
unit, so the base price is a fraction of the supply. At 2⁻⁴⁰, the busiest development user could not have covered the eight auctions
that it has open at peak load. At 2⁻⁴⁴ it can cover ninety in the first step.

A deposit also goes home once the room is half empty. Otherwise a flood that had passed would lock a permanent contract's deposit for ever.

## Purses

| Option | Why not |
|---|---|
| A least balance | The hog takes it out again, and any refund can fall below it |
| A deposit for each purse | It needs a record larger than the purse |
| Hold the payment until the payee has a place | At the ceiling it is stranded all the same |
| Give a place to every address that a stored term mentions | A program can compute addresses without limit, so storing a digest would have to fault |
| Try the close again later | A claim with a bad address would hold a load for as long |
| **Book the addresses among the arguments, pin them, and take a fee once the table is crowded** | Chosen |

A computed address, or an auction from 0.1.0, has no pin. So an activation that would retire its program and finds no room
retires it anyway, and the escrow goes home. Sending home the stacks of any continuation that finds no room would have been wider, but a
bidder could then destroy an auction's state. So a program that pays an unbooked address and never retires could still strand a stack, until [lodging](lodging.md).

## Changing the rules

| Option | Why not |
|---|---|
| In the genesis | It is part of the network's id, so no existing network could change |
| A date in the code | A network that ran 0.1.0 past it could not replay |
| The first deployment in a new format | Anyone could split a half-upgraded committee |
| Validators signal in their blocks | Counting signals changes the state root before the old validators have gone |
| **A time in the network file** | Chosen. It needs operators to agree, so a stamp in the data folder refuses a time that is set or moved too late |

A receipt is version 2 only if it needs to be, so old receipts keep their bytes and need no flag. Naming the emitter in a further
event would have spared old clients, but any program can emit to any topic, so that could be forged too.

## What was wrong at first

- **The fee was not signed.** A review found that a list of 1,000 digests could burn 1,000 fees, at a price that others set. Now only `feeMax` agrees to one.
- **"Plain" meant a bound of at most 100.** A bound includes the toll, so a call to a long loop was refused in a full room. It now counts terms.
- **A cut's prices come from before it**, so one cut could buy everything for nothing. Limiting a cut to one more step let five large bookings
  that keep nothing delay every auction. Small ones now have a further step to themselves. By arithmetic, some 1,600 small idle bookings a
  second can still delay openings by about a second, which has not been tried.
- **Homes and pins raised the fee.** A hog can make them from free room, and would have reached the ceiling for a hundredth of the cost. Only real
  purses now set the price, so the table can pass its ceiling by as many homes as the room holds.
- **Late bids were told `no-room`.** The tests passed, and the first run on a crowded network had 23 of them: a call that no one waited for was
  judged before it could bounce.

## A second review

Random histories of 60 cuts, with low ceilings, dry runs, starved slices and a restore before every cut, found no drift, halt or lost
token: 240 seeds of `RandomHistoriesTest`'s three cases, and 70 more that added the soundness tests' generated programs. Another 30, under
the first rules, gave the same checkpoints in release 0.1.0. The only escrow that was stranded was that of auctions which closed
under the first rules, and changing the rules does not free it.

Reading found three more faults, which are now mended.

**The deposit was not signed.** A program without `depositMax` agreed to any, since a deposit comes back and old programs would then run in a
crowded room. But others set the price, 1.4 billion tokens for an auction at the top, and a permanent contract may never see it again. Now none
is the default. A small default would still be unsigned, and a client that filled in a dry run's quote would sign whatever one validator said.
The clients pass 0, so 0.1.0's commands work until the room is crowded.

The workload signs for its whole fuel purse. Any less would refuse, near the top price, auctions that got in before. The flood's own test
failed next: its large programs agreed to nothing, and were refused. That would have made the flood easier, so they now agree to any deposit.

**A deployment that paid an empty `purse` of its own** was accepted, and faulted.

| Option | Why not |
|---|---|
| Book every purse and signer | It refuses a clerk who has no tokens and spends a company's |
| Search the program for purses used as addresses | A walk of any program in the merge, for a rare case |
| **A purse that nothing is drawn from is a payee** | Chosen. One that is drawn on has a place already. An empty purse that only consents is now refused too, and paying an empty `deployer()` can still fault |

**Bids could fill a sealed auction, and then reveals faulted.** A count of bids would leave spare room, but a false reveal waited until the
next cut, and could take it. So the auction keeps the set of its digests, which both counts the bids and answers a false reveal at once. Places go
to the first comers. Giving them to the largest escrow would let a rich bidder evict all others for nothing, since unopened escrow goes home.

## Measured

Four validators on one shared machine, the freight workload at 833 a second for 25 s, one run each, audited.

| The room before the run | Sent | Paid a deposit | Refused for room | Faulted for room | Violations |
|---|---|---|---|---|---|
| 158 MiB taken, with `--hostile 2000`, 2 million purses | 20,825 | 1,595 | 0 | 0 | 0 |
| 220 MiB taken, 20,000 purses | 20,825 | 447 | 1,086 | 0 | 0 |

In the second, bids on refused auctions were refused too: 6,160 refusals in all. A network written by 0.1.0 under load opened in this build,
passed the audit of its old record, refused a time in the past, and changed rules under load with no drift.

`Measurements full` fills both tables with a validator's JVM options, whose heap is 768 MiB. It runs the ledger alone, at a base price of 1.

| | Live heap | The hog |
|---|---|---|
| 3 million purses | 164 MiB | burnt 4.1 billion |
| And 239 MiB of long texts, the worst known | 383 MiB | has 2.7 billion held |
| And a snapshot open through 120,000 payments | 449 MiB | |

An auction that had opened before all this then closed, and paid an address with no purse. A hog that takes all that each cut
allows pays less: by arithmetic about 1.1 billion base prices for the room and 3.4 billion for the purses, or 1/16,000 and 1/5,000 of a large supply.
That is a few average users' wealth for the room, so the price deters the idle and not the rich.

`bench ledger`, in deployments a second, in pairs that ran side by side on a busy machine:

| | Before | After |
|---|---|---|
| Booking and emitters (9c171a3) | 29,748; 28,459; 26,976; 27,284 | 27,836; 26,057; 23,999; 25,424 |
| Shortcuts for bids, and the index of holdings kept only while someone asks | 28,523; 27,594; 30,153; 27,681 | 28,993; 28,499; 30,980; 30,032 |

So it cost 8%, and 4% came back. The workload now counts 130 MiB at 8,333 a second, where it counted 111, and so starts to pay deposits at about 10,000.
The profile is flat: the machine takes 49%, writing the store 27% and the merge 7%, and no line of the machine is above 2%.
