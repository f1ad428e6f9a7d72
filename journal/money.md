# Keeping money from going astray

## The problem

Small programs showed four ways to lose tokens under rules 3, with every proof holding.

| Program | Rules 3 | Rules 4 |
|---|---|---|
| A desk answers Alice with her own treasury's name, and her code replies on it | Bob takes 5,000,000 | The reply bounces. Bob is 10 down, for fuel and deposits |
| A 2-of-2 purse confirms an escrow of 70,000 | "not the consignee" | The carrier gets 70,000 |
| Ann and Bob pool 100,000 each, Bob withdraws, the pool retires | Ann −100,012, Bob +99,975 | −12 and −25 |
| A fault before `retire()`, a receive on an open name, a payment to a retired program | Held for good | Nothing is held |

Programs are deployed under their hashes, so a refusal in the prover protects none that exists. Every mend here is in the
machine, and needs nothing in a proof. Only the chosen designs were built. The others were ruled out by the counterexamples given.

## Who is calling

A message speaks for its sender if the sender's code **chose** the name. One pass over a program (`machine/flow`) finds for
each send whether its name can come out of a message that another program could have sent.

| Option | Why not |
|---|---|
| The name is among the sender's imports or its own | A program that publishes `pay` and `ping` is robbed by `ping!(*pay)` |
| A tag on the value, taken off as it crosses between programs | Names hide in collections, so each send would walk its fields. Stored terms have no tags |
| Trust a name that its own maker handed over | Bob's desk passes Alice's return channel to a factory, which answers with the name that Bob wants |
| Trust the registry | Bob registers Alice's name as his desk. So a URI counts only if the name's maker registered it |

What should `caller()` be for any other message? A zero address burns `deposit(change, caller())`, and makes all such senders
one account in a bank. A fault lets a stranger use up a one-shot receive. So a receive that asks does not take the message: it
bounces, and the receive goes on waiting. We expected this to break factories. It does not, because `caller()` in a contract
that a published one made already means whoever called the published one.

Reading the code for this showed two more holes. A join's caller was the sender on its first bind, so
`for (state & call)` gave everyone the deployer's identity. And `caller()` in a quote was its author, whoever ran it.

**Companies.** A deployment cannot say whom it speaks for, since released clients must go on signing the same bytes. "The payer" is
wrong for a sponsored user and for one owner of a 1-of-n purse. "The payer, if two or more sign and all own it" is wrong in one case: Ann is
the consignee, and her firm pays her fuel. Both identities have signed there, so the receive decides: if it compares its caller with
Ann and not with the firm, it gets Ann. Making `==` true for both was simpler, but it would not survive being stored.

## Whose tokens leave a pool

`split` took the oldest tokens. Taking them pro rata is no better: Bob's withdrawal leaves half of his tokens behind, to be
refunded to him again. Swapping tokens at `deposit`, so that a payee gets its own, fails when Bob pays Ann, when the part is
paid in a later activation, and when he paid in from a second purse.

Whose share it is stands only in the program's books, so the machine looks where the program looked: first at the addresses that the
activation used as map keys, then at those in its variables and behind its run, and then for a payment of exactly that amount. Tokens now remember the
party that paid them in, beside their home. This is a guess, and it cannot follow a share that changed hands in the books alone.
The prover could refuse every such split, but it would refuse ordinary pull payments and order books with it.

## What nothing can reach

Rules 3 traced only a run's own terms, at its end. Tracing the whole state is ruled out, since it will not fit in memory.
Counting references misses the usual case, where a receive holds the name that it waits on.

So the collector searches **backwards** from a name whose records have changed, and stops at the first holder that can be woken
from outside. For an auction that is the first one. The hard part was the index from a name to its holders: one token can park a term with
thousands of names in shared values, so walking terms as they come would be unmetered work. Writing a record visits each
name in it anyway, once, and only for terms that outlast the cut. The index is filled there.

The first version treated every published name as reachable. Our own test programs then stranded a call that waited for the rest of
a join that had fired for someone else, and a payment to a name that others held only to send on. Tracking sending and
receiving apart mended both, and removed a special case for joins.

A third program lost its state in a private contract, and the next caller waited for it with 500 tokens. The published contract still held
the name, so the search called it reachable. The code shows that only a holder of that state can send it, and the collector now asks that too.

All of this took a bid from 11,574 to 12,528 bytes allocated (`Measurements bids`, before the two rights were told apart). Its time, 16 to 20 µs on a
shared machine, showed no difference that we could tell from the noise.

## Faults

- **Before `retire()`.** Always retiring is wrong: `contract settle() = { for (@winner, @pot <- state) { deposit(pot, winner) | retire() } }`
  faults when called early, and a stranger could void the sale. So the program retires only if the call cannot be made again, or if no other way to
  retire is left.
- **A contract's state** bounced with the call. Now it goes back, and the call's toll pays for the steps. Something must bounce, or the
  contract would fire for ever.
- **A bad item at the head of a queue** went back to the head, and blocked the lane. It now goes to the back, which also frees lanes that are already deployed.

## What is left

- A body that faults on every call keeps what it guards. The machine cannot tell that from a body that has only faulted so far.
- [Attacking these mends](attacks.md) found more, and says what remains of lost state and of pools.
- [A later pass](pools-prices-callers.md) replaced the guess for pools with a refusal, and mended the joins that 0.3.0 proved.

## The examples

| Example | Was | Is |
|---|---|---|
| Lane | Stored any description, and paid a claim at once | Takes 200 characters and no free load. The shipper confirms the delivery and the carrier |
| Sponsor | Took a whole allowance for any quote: 3 empty ones spent 3,000 | Takes what the route needs: 500 do |
| Sealed auction | 1,000 empty bids filled it, a copied digest kept a bid out, and unopened bids were free | Files bids by bidder, with no limit. One that is not opened forfeits a tenth |

The auction, escrow, payout, settlement and transfer needed no change. Paying on delivery would have given the workload another kind
of deployment, or left every claimed load held until the run's end. So the workload keeps the old lane as its own `board.rho`.
