# Scheduling: tokens pay for steps, and a second meter shares out time

This is the scheduler of rules 3. [Bounded cuts](bounded-cuts.md) tells what replaced it, and `tollgate bench dearest` took over from `Measurements prices`.

## The problem

Every reduction costs one token, but reductions differ. To keep proofs tight, a comparison or a pattern costs one step whatever
its size. If a cut's budget were counted in steps, 50,000 of the dearest would take 14 s. So the machine keeps a second,
unpriced meter, in ticks of about 10 ns, and slices and cuts are budgeted in that. It charges before it works, by the weights
of values alone, so it is as deterministic as the result.

## What one token buys

`Measurements prices`: one dear term in a loop over the largest arguments allowed, less the tokens of the empty loop. CPU time,
the best of six rounds, on a 32-core AMD EPYC host under a load of 50 from other work. Earlier runs there were up to twice as
slow. The worst cut is with that one deployment running.

| Term | ns a token | Lasting bytes a token | Worst cut, ms | Worst cut, KiB stored |
|---|---|---|---|---|
| Adding | 93 | 0 | 2.9 | 1 |
| A caught fault | 313 | 0 | 1.2 | 1 |
| Checking a secp256k1 signature (32 steps) | 4,080 | 0 | 4.7 | 5 |
| Comparing lists of 8,191 | 22,323 | 0 | 3.6 | 99 |
| Keccak of 64 KiB | 64,248 | 0 | 4.4 | 69 |
| A set pattern of 31 items on 331 members | 75,213 | 0 | 2.1 | 6 |
| A send past 4,681 patterns that do not match | 109,661 | 0 | 2.5 | 1 |
| A send on an open name of 64 KiB | 253,666 | 176 | 6.0 | 103 |
| **`toSet` of 4,095** | **282,271** | 0 | 6.2 | 50 |
| Parking an Int | 1,183 | 181 | 3.4 | 340 |
| Parking 16 slices of a list | 5,559 | 132 | **10.5** | 377 |
| Parking 16 fields of 248 bytes | 3,577 | 4,183 | 0.8 | 494 |
| **Parking 16 different slices of 32 KiB** | 28,995 | **30,740** | 0.7 | **543** |

A token's worth of time varies 3,000-fold, and a cut's time 15-fold. The table is the worst that we found, not a proof. The hard
bounds are the activation's cap of 2 million ticks, which one enormous pattern could take for a single token, and a bulk step's
32 KiB.

**State is the weak side.** At first bytes cost no work, and a cut could store 4 MB. A tick for each byte that may be stored,
and a cap of 512 KiB on what one activation makes, brought that to 543 KiB. That slows an attack and does not stop it: 14,000
tokens still buy 400 MiB. We considered a ceiling on all large values, past which making one faults. It would let anyone make
other people's proved contracts fault for good, for a few thousand tokens, and the attacker would move on to wide messages at
4 KB a token. The cure is a price: a smaller chunk, or a deposit for each stored byte. Either changes the calculus, and the
first loosens the bounds of loops. [room.md](room.md) tells how the total was bounded later, without a price.

## An activation that does not fit its slice

An activation is all or none, so it cannot be paused. It is evaluated without touching the state, so it can be thrown away: one
that overruns its slice is dropped unpaid and evaluated again at the head of a turn in the carry queue, where it may take the
whole cap. At most a slice is wasted. The other way, judging beforehand by the proof's step count, fails on exactly the steps
in the table.

Publishing can be dear too: 200 sends past 1,000 patterns each. After 32,768 ticks, the rest of an activation's sends and parks
become tasks. They are committed already, so it is still all or none.

## Failed matches

The design says that they are capped, and not what happens at the cap. Leaving the message parked beside a continuation that it
might match would be silently wrong, so the arrival is turned away with a reason. A lane with 10,000 loads would hit that cap
on an honest claim by id, so channels also file messages and binds by their first field. The first version sought each next
candidate from the root of a tree, which made failed matches the dearest thing that a token bought, at 556 µs. Iterators
brought that to 110 to 160 µs.

## Fairness

Each plain rule here lets one deployment harm others. We found them by reasoning, and `CarryTest` holds the first three.

| Plain rule | What goes wrong | Now |
|---|---|---|
| One first-in first-out queue for each author | Two carried bids interleave. The second parks on the state, its run ends, and its result lands in the first one's receipt | An author finishes one call before it starts the next |
| The cut's pool goes to whoever comes first | Ten long runs take it all, and a modest payout after them is carried | Each gets an even share of what is left |
| The earliest 1,000 timers fire | A million timers for one moment hold every auction open for 1,000 cuts | At most 100 for each author |
| A timer keeps the time that it was given | Timers for time 0 always stand first | The past counts as now |

Many deployments can still do together what one cannot: the carry queue is round-robin, so with n long runs in it an honest
carried run waits n / 25 cuts for each turn. That is for the door to throttle.

## A hand that runs dry

The checker rules it out. If it ever happened, halting would turn one checker bug into a network that stops at the same cut
after every restart. So it is a fault with its own reason, `ran_dry`, which makes no tokens and which every test looks out for.
A wrong supply still halts.
