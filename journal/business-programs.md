# Proving ordinary business programs

## The problem

A new customer's first ten programs did badly on 0.3.0: three crashed the prover, six were refused, and one proved and then faulted. They draw `price * tonnes`, remind
until a date, lower a price by a step, move an auction's close, match loads with trucks, and keep a list or a map in their state. The checker had to stay small and as quick,
and every source that had a proof had to keep its bytes, since a hash can own a purse.

## The crash

`Billing` took a timer's time for one more field of its message. Nothing read that field until a loop had no bound or a loose one, so every recurring timer that needed help crashed.
The old fuzzer wrote no timers. The new one expands a grammar of the whole language. Of its first 5,000 programs, 229 crash 0.3.0. Of 60,000, none crashes the prover now, half
prove, and the checker refused no proof that was found. Mutants of the examples and stories found nothing either.

Two more faults came from reading and measuring, not from fuzzing.

- A header may have 64 entries of five kinds, and a frame holds 256. The checker copied one into the other and threw `ArrayIndexOutOfBoundsException`. It now refuses.
- A stride of 3,600,000 needs a coefficient of about 10⁻⁶, which the solver's tolerance rounded to 0, so the checker refused the proof. Such loops now get a countdown. We left the
  tolerance, because the exact answer is a token for each millisecond.

## What goes in the kernel

| Need | Options | Chosen |
|---|---|---|
| `price * tonnes`, a percentage | One more kind of amount for each; a parameter that the client fills in; formulas in the header | Formulas. A client's parameter would have broken built programs, and signers would have had to check it. One mechanism also starts loops and pays imports' tolls |
| A date, a variable stride, a stack that drains | Measures with a divisor, a clock and stack counts; a countdown that the prover adds | The countdown. The first needs three new rules and a clock that never goes back, and `now()` does go back when a carried run takes a newer message |
| A loop in a loop | A countdown over the product; the limit of 8,192 for the inner list; a product of measures | The product. A countdown cannot pay for the inner loop term by term: it needs `budget − 2·trucks`, which no size can say |
| A list in the state | A toll on the state that callers top up; the limit | The limit. A caller does not know the length, so it cannot pay by it |

These were settled by argument, and only the chosen side was built. Where 0.3.0's own answer was the alternative, we could measure it.

| Program | Bound | Used | The alternative |
|---|---|---|---|
| Hourly for a day | 338 | 321 | 86 million, at a token for each unit, by arithmetic. With a stride of 3,600 that way gives 90,007 for 24 turns |
| A Dutch auction of 80 steps | 1,053 | 1,049 | No proof |
| 100 loads against 100 trucks | 70,616 | 50,816 | 5.7 million at the limit, by arithmetic |
| A sorted list in the state, with one item | 65,552 | 18 | 32 used, for an offer in the order book of keyed messages |

The last row is poor, and its deposit is 16,392 more. All of it comes back at once, but the payer must have it. So the examples keep one message for each entry.

The checker grew from 1,672 lines to 1,796. Its worst family took 44.5, 47.9 and 48.7 ns a byte before and 46.9, 43.4 and 49.3 after, in turn, on a shared machine at a load of 50.
A new family that is all products takes 12.6. A third of the generated scenarios now have a formula and products, and eight new weakenings each have a program that runs dry.

## Countdowns

[The first prover](prover.md) rejected a hidden counter as a test of funds that the author did not write. That holds only if the test can fail. Now the prover adds one only where it can show
that the author's own guard fails first: it writes the guard's margin as a linear quantity of one message, and each send on that route must start it at a fixed value, keep it, or lower it by a fixed stride.
This never asks what the loop is. The linear program finds out that the tokens freed by `n − 1` pay for the turn, so a price in the state and a price in the message are one case.

- A timer's message has its time as one more field. The ledger gives the start of the deployment's window, before which no code runs.
- A moving close has no rank. But its timer comes round again only if someone has written the state since, so each write sets a countdown of 1. We first meant to pay only for writes that change
  the time. That is wrong if an older run wakes the check, whose clock is then behind. For the same reason a timer loop that waits on a `for` gets one spare turn.
- The author's guard also suggests a measure, whose coefficient of 1 the solver prefers to the countdown's 9. So a countdown hides the guards above it.

A turn costs four more steps. The checker does not vouch for this argument, so `CountdownTest` runs 40 loops against the same loops in Java, and a countdown that ran out would fault.

## Stacks in collections

A linear kind of map would have touched the checker, every value and the books. Our first answer was a refusal that showed keyed messages, because a stack that waits on a name of its own is stranded
when its entry is replaced. Once [the machine collected what is out of reach](money.md), that became right, and it is 250 lines in the prover and none in the kernel. Such programs have the second version, since
under rules 3 they would strand tokens. Taking a stack out leaves an empty one, so that a copy of the map cannot hang. We refuse a collection that escapes, since its holder could empty it.

## The same bytes

Each new tactic runs only after all the old ones have failed. We proved the examples, stories and faulty inputs of 0.3.0, and 7,000 generated programs, with both releases. Of 3,060 that had a proof, 3,004 have the same
hash. One differs, the shop's customer that faulted, and 55 are refused for a fault: 54 as `always-faults` and one as `toll-unknown`. All but one of those are generated nonsense. The comparison
also caught us pricing, by an import's program, code that had been asked for on an open name. The price is that a loop with a literal
stride and no timer keeps its loose bound.

## Others' tolls

A shop's `open` answers with a till, and the type says only `Name(Any)`.

| Option | Why not, or why |
|---|---|
| Nest the till's shape in the type | It changes the shop's bytes, and helps no shop that is already deployed |
| Offer 100 on every send to a stranger | It changes every server's bytes, and 101 still faults |
| Let the machine take the difference | There is nothing to take it from: the purse was debited at acceptance |
| **Read the publisher's program** | The bytes are on the ledger, and flow shows which names leave it. It works for programs of 0.3.0 |

So `Disassembly` turns bytes back into a draft. It also serves `sign`, which has no source, to show what can be held. Where no program tells, we first refused every use outside `try`. That broke a documented and working pattern,
an object behind an open name that is called with the usual offer of 100. It stays if a dry run can show the fault, and `deploy` makes that run. A name that arrives later on an open name can still cost more than was offered.

For the opposite fault, a stranger's toll of 900 million, a cap on each toll alone misses a loop of small ones, and a cap on the bound alone misses a toll that a contract's callers pay. So both are held, against the same source
proved without the ledger. Our first rule counted all of an import's toll as the ledger's if its source was not named, and refused a toll of 4 in a long loop.

## Upgrades

Replacing a continuation in the machine would have been a new rule with a new record. A contract that passes calls on needs none: its successor gets the names that hold the state, so a million entries stay where they are.
It costs a call about seven steps. The mark had to reach `sign`, which has only the caller's bytes, so it is a shape in the name's type, which the merge already checks.

## Large contracts

With the index on a message's first field, the three examples' tokens for a call do not grow from a few entries to a million, 40,000 and 100,000. Nor did the machine's work while its state was in
memory. With paged tables it grows 1.2 to 1.85 times, for their depth. Those also made our first order book dear: its map from 500 prices to their queues was rewritten whole by each call, for 291,000 ticks. A set of
prices and a message for each takes 85,000. The order book keeps a name for each price, so that one message serves both
the oldest-first `take` and the keyed `cancel`. A queue with tombstones would have made one `take` pay for any number of cancels. Waiting a cut to learn that an entry is missing would have let false cancels stop the book, hence the
empty message that is sent and taken. The lane filed its loads under their shipper alone, which is why a shipper could not cancel its 3,000th.
