# The checker's cost for each byte

## The problem

A hostile user sends 10,000 deployments a second of up to 64 KiB. Decoding and checking must cost at most 50 ns a byte, with a goal of 15,
and no more than twice as much at 64 KiB as at 1 KiB. An average means nothing here, so we wrote the inputs that each design choice fears,
each in its densest encoding. There were 23 families at first and are 32 now, and the figure is the worst of them.

## What keeps it linear

| Fear | Answer | Family, ns a byte at 64 KiB |
|---|---|---|
| Deep terms overflow the stack | Postfix bytes, read in a loop; the walks keep their own stacks | `deep_par` 16, `deep_expressions` 13 |
| Many stacks under many branches | The moved stacks are one 64-bit word | `stacks_under_branches` 16 |
| Many sizes under many branches | A need is at most ten numbers | `sizes_under_branches` 14 |
| Sorts that share subterms | Nothing is shared, so comparing a sort is paid for in its bytes | `shared_sorts` 5 |
| Wide joins | At most 16 channels, each written out | `wide_joins` 12 |

All of those were near 15 in the first run. Two other families were not.

## What was slow

**Ordering set literals was n log n.** One encoding for each value means checking that a set's items ascend. In sets of sets that
differ only in their last leaf, each leaf is compared once for every level above it. The gap between the sizes gave it away.

| Version | 1 KiB | 64 KiB |
|---|---|---|
| `5c162b4` Generate hostile programs and time the checker on them | 31 | 52 |
| The same checker, on denser leaves | 64 | 155 |
| `0a3e55a` The order checked once, not again in the constructor, and one class test for kinds | 17 | 32 |
| `3bcaa88` Order nested sets in linear time: parts with the same bytes are skipped | 21 to 28, under load | 16 |

We guessed that calls through several `List` classes were the rest of the 32. One list class left that family where it was, at three times
the cheapest walk. It stayed because wide lists got about a quarter faster. For the same reason the checker no longer sorts a header's open names
to find one declared twice: nothing relies on that check, and long names with a common prefix would have made it the next worst case.

**A capture is one byte, and is handled three times:** read in the outer frame, then bound in the body and in its deadline's branch.
Translating a capture only when it is read saved an allocation. In 0.1.0 this was the worst family, at 27 to 30 on a quiet machine.

## Worse inputs: the order of the nodes

Every one of the 23 families repeats itself, and a processor learns that. A wrong guess at a branch costs about 8 ns on this machine (a loop in C: 0.7 ns a turn
on a pattern, 4.5 on coin flips). So we added families that take the shortest nodes in a random order, and made the benchmark use a new program each time, since
it can learn 1 KiB by heart. They cost 0.1.0's checker 42 ns a byte where we had published 30, and in one slow run of three it missed the limit of 50, with 60.

To look further, a hill climb changed the weights of a grammar of processes, expressions, patterns, data and sorts to raise the time for a byte. Three of four climbs
of 70 s ended at patterns of `and` and `not`, whose nodes are one byte each, and none beat the family that has those.

| Change (7146ef8) | Effect, ns a byte, side by side on a busy machine |
|---|---|
| A capture is handed on as it is, and translated only if it is read as a value. A constant that the reserve measures is forgotten once, on entry | Jumbled captures 33 to 14, with the arrays below |
| `Refused.unless` moved out of the exception's class: the compiler inlines no method of a `Throwable` | Captures 13 to 9; new names 11 to 8 |
| Tags are numbers, not an enum: three fewer loads stand between a wrong guess and its correction | Decoding jumbled patterns 20 to 15 |
| Arrays and linked stacks for lists and deques; numbers of one byte are read inline | A tenth to a quarter off the families that repeat |
| Not kept: a table of readers in place of the switch | 18 where numbers gave 15 |
| Not kept: needs of a fixed width, so that their loops unroll | Branches 14 to 18, from the larger arrays |
| Not kept: linked goals in `Patterns`; the same with the left part followed in a loop | Slower; a tenth faster, but harder to read |

Three million mutants of the families and of 53 proved programs got the same verdict, message and position from the old checker and the new.

## Where it stands

`tollgate bench check`, hashing included, in three runs of each version in turn on an idle 32-core machine. Both ran today's families.

| | 0.1.0, 1 KiB | 64 KiB | Now, 1 KiB | 64 KiB |
|---|---|---|---|---|
| `many_captures`, the worst known before | 26, 45, 29 | 30, 31, 31 | 8, 8, 7 | 13, 14, 13 |
| `jumbled_captures` | 35, 60, 38 | 42, 43, 43 | 8, 8, 8 | 13, 13, 13 |
| The worst of the first 23 (now `similar_sets`) | 26, 45, 29 | 30, 31, 31 | 18, 21, 19 | 23, 21, 21 |
| `jumbled_patterns`, the worst now | 35, 45, 36 | 38, 38, 37 | **30, 31, 30** | **34, 33, 33** |

The machine that we develop on gave 27 for the worst at both sizes. The goal of 15 is missed, and tuning will not reach it. A random node of one byte is guessed wrong about three
times in four as it is decoded, and again as it is checked: 12 ns before any work is done. The ways out are an encoding with no nodes so short, which changes every
program's hash, or a checker that reads bytes while the machine runs a tree, so that what was checked is no longer what runs. We took neither.

Two million mutated programs all got a verdict, and each accepted one encoded back to the same bytes. No family allocates 160 bytes
for a byte of input, or needs more than 160 KiB of stack.
