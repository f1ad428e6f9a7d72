# Lodging: paying an address that was not booked

This holds under rules 3 only. [The deposit](deposit.md) replaced it.

## The problem

Under [the second rules](booking.md), once others had crowded the purse table, paying an address that was not booked and had no place faulted.
A one-shot continuation was then gone, and the escrow that it took went back to a channel that no one would read again. Nothing that the program
could book prevented it. In release 0.3.0, `LodgedPursesTest.theSecondRulesStrandThePayment` shows it, and `vectors/cuts-0.2.0.txt` has two cases.

## What cannot be had

A program can compute any number of addresses, and each one that is paid takes memory until its owner spends it. So with bounded memory, some
payment to a new address is not delivered. Its activation then goes on, ends, or waits, and each harms some program that was safe before.
These options were reasoned about, and not built.

| If there is no place | Why not |
|---|---|
| Send the payment home, and go on | Nothing is ever stranded, but a shop hands over goods and the buyer keeps the money. That pays someone to fill the table |
| Fault, and send that payment home out of the message that held it | A bank's books are rolled back and its vault is not, so one caller can drain it |
| Fault, and send home the program's own messages, or retire it | One withdrawal to a bad address ends the bank |
| Do so only if no code can take them any more | An auction's `bid` contract can always take its state, and always puts it back |
| Do so if they lie untouched for a time | An idle bank is destroyed, and a bid that is too low keeps the auction's escrow locked |
| Let the activation wait for a place | It holds the program's state meanwhile, for a caller's bad address too. In a full table it waits for ever |
| Pay the program's signer instead | Then the signer fills the table |
| Keep the debt in the receipt, to be redeemed with a proof | It takes memory to prevent a second redemption, and every client changes |

Only delivery is right for every program. So the most that can be promised is what room promises: an amount that the program chooses and no one else can take.

## Whose memory

| Option | Why not |
|---|---|
| Let unbooked payments use the table's priced part | The hog takes that for nothing, and the fault only comes later |
| Spare places for each deployment, never given back | The hog deploys again. Once they are gone, every program that might need one must be refused, which takes a walk of its code in the merge |
| Charge the purse to the program's floor, like a term | Built first. Two dozen withdrawals to new addresses would use up a vault's floor for good, and it could then not put back its own state |
| Book a further allowance with every floor | A quarter more room for each auction, which needs none, would have the freight workload pay deposits at 8,333 a second |
| **Charge it beside the floor, free up to a quarter of it** | Chosen |

A deployment counts as `b + max(0, lodged - b/4)`, where `b` is what it counted as before. That never rises as `b` falls, so when a program ends its
lodgings fit in the room that it gives up, and deploying again gains a hog nothing. What is not counted is at most a quarter of the room, 64 MiB.
`Measurements lodgings` found that 30,000 lodgings with their purses take 0.56 of what is counted, and 0.59 restored. So the heap can grow
by about 38 MiB, beside the 449 MiB that was the worst before. That sum was not run.

The purse itself is an ordinary one, so balances, proofs, receipts and clients did not change. A lodging lasts while its address has a balance, is
a home or is pinned. Ending it with the balance alone would let a hog pin the address, empty it and pay it again. Each cut looks at the lodgings
whose serial matches its height modulo 256, which needs no stored cursor.

A lodging keeps back its part of the deposit. With none, the priced room could be filled for nothing. With all, one bad claim would lock a lane's deposit.

## Checked

`RandomHistoriesTest` passed 30 seeds of its three cases, with an escrow for an unbooked address among the programs. Four validators of 0.2.0 ran under load,
opened in this build, passed the audit of their old record, took `rules3FromMs`, changed rules under load, restarted and passed the audit again.
That network was not crowded, so no real network has lodged a purse.

## What is left

- A program that pays more unbooked new addresses than it booked for faults as under the second rules, if the room is crowded as well or its
  signer's share is used up. It can then strand its own escrow, as any program past its floor can. Callers who choose its payees can use up its lodgings.
- Lodged purses count toward the fee. A hog can make 160,000 from free room, and so reach the ceiling for about a sixth of the cost, by arithmetic.
  Leaving them out gives the same discount, through lodgings that are about to end.
- Escrow that earlier rules stranded stays so.
