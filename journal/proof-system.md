# The proof system: tolls on names, reserves on continuations

## The problem

A deployment must prove that its tokens cover every step it can cause, and the proof must stay true beside deployments that it
has never seen. Meredith's paper (`F1R3FLY-io/publications`, `cost-accounting/cost-accounted-rho.tex`) sums the
wrappers in one deployment. For recursion and received code it asks for a known lower bound plus a configurable safety margin, which
is no proof. On shared channels the sum is also the wrong quantity: a send of one step can wake a thousand steps that someone
else parked (`ProvedTest` has that case).

Amortized analysis has the answer. In Das, Hoffmann and Pfenning's resource-aware session types (arXiv 1712.08310) both messages and
processes carry potential, so components are analysed apart. Nomos (`ankushdas/Nomos`) infers that potential with an LP solver, but its
users write the session types. Carbonneaux, Hoffmann and Shao (*Compositional Certified Resource Bounds*) pair LP inference
with certificates that are checked separately. Of the first and last we read the abstracts, and of Nomos the README. Rholang has no
session types, so our potential sits on something that it does have: a name and an arity. [The rules](../calculus/kernel/README.md) follow from that.

## Choices

These were settled by argument before any code ran, so the losing sides were not built. The numbers are from the side that was.

**Shapes at every use, and no table of sorts.** The plan was a table of recursive sorts compared by index, with explicit casts
out of `Any`. Indices mean nothing between two programs, so the machine would have needed hashes of sorts, and a table
invites shared subterms. Equality of sorts would also force a caller's return channel to have exactly the callee's toll.
Instead every send and receive spells out the shape that it assumes, sorts nest one level at most, and the machine always compares
the assumed shape with the name's, by inequality. Names and code travel as `Any`, so recursive types vanish and computed names need no
rule. The price is three or four bytes a use, and that a wrong assumption about a name from a message is a fault where it could have
been a refusal. With both directions of the test removed in turn, generated programs run dry, so it is part of the trusted base.

**A measure is a difference.** `max(0, |high| − |low| + offset)` covers list loops, counting down, and counting up to a
constant or a field, with one rule. The alternative for counting up was a hidden counter added by the prover, which changes a contract's arity.
Six loops (down, by `match`, up, over a list with `++`, through an acknowledgement with a map, running a quote) are held within
1.5 times what they use.

**Each body is checked alone, against at most eight measures.** A need over all live sizes costs variables × branches
to check. Here a reserve's terms become the measures of the body that it funds, and nothing else can be paid for, so a need is a
vector of ten numbers. Captures are explicit for the same reason. The checker is about 1,300 lines with its comments.

**System channels are library code.** `stdoutAck` and the hash channels reply on a channel whose toll the kernel cannot know.
Built in, they would need polymorphic tolls. As contracts that the prover writes around a primitive, they need nothing.

**Draws are in the header.** "No draw under a contract or a quote" then follows from "they capture no stack", and pricing a
call never looks at the code.

**Bulk chunks of 32 KiB, for values of 64 KiB.** A proof reserves for the limit where a size is unknown. A loop turn of about six steps
with one `++` has a bound of 7/6 of its use with this chunk, 9/6 with 16 KiB, and 69/6 with 1 KiB. The 1.5× target leaves no
choice.

The cost is in [what one token buys](machine-scheduling.md#what-one-token-buys): at worst about 0.4 ms of work, by sorting a list, and
30 KB of lasting state, by parking fresh slices of a byte array. Our first try at the second figure said 1.8 KB, because the slices
were equal and the store keeps equal values once. With distinct slices one cut stored 4 MB; metering stored bytes as work brought that to
about half a megabyte. So the rate of growth is bounded, but the total only by tokens: about 14,000 keep 400 MiB. That is still open.

Formulas and products came later: see [business programs](business-programs.md).

## Two traps in the size rules

Both turned up in working through the soundness argument, and both are now weakenings that a test must catch.

- **"The dearest branch" can be negative.** After `[h ...t]` the charge for `t` is `k·|x| − k`. If no case matches, or the
  condition faults, no branch runs and the discount was never earned. A choice now needs at least nothing.
- **`n != 0` does not make `|n| ≥ 1`.** The empty string is not 0, yet its size is. The rule needs both sides to be Ints.

## Testing an adversary's proofs

A prover's proofs have slack, and slack hides a forgotten token. So the soundness tests use the checker as their prover: a generator
ignores the rules, each annotation is raised by exactly what the checker says is missing, and what it will never accept is deleted.

The test of the test is 46 edits to the kernel's source, compiled and loaded beside the real one. Of the first 41, the search caught 39
within 3,000 seeds, and 28 of them within 60. Seven of the 46 use a written exploit, because the search finds them rarely or
never, so it is weakest on chains of three or more size rules.

Against the real checker, 40,000 seeds of two or three programs, each under four schedules of the reference and four of the
machine, with restarts and 60 mutated bytes a seed, broke no promise. The runs are short, about 30 steps on average and over 60
for one in twenty. Comparing step counts with the machine found four mistakes, all in the reference: imports are send-only, a
deposit needs an address, a quote of one value is that value, and a set lists in order.
