# The checker's cost for each byte

## The problem

A hostile user sends 10,000 deployments a second of up to 64 KiB. Decoding and checking must cost at most 50 ns a byte, with a goal of 15,
and no more than twice as much at 64 KiB as at 1 KiB. An average means nothing here, so we wrote the inputs that each design choice fears,
each in its densest encoding. There are 23 families, and the figure is the worst of them.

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
Translating a capture only when it is read saved an allocation. The profile is now flat, and this is the worst family.

## Where it stands

| | 1 KiB | 64 KiB |
|---|---|---|
| `many_captures`, two runs | 32, 37 | 23, 32 |
| The next worst | 24, 31 | 16, 23 |

These are wall times with the serial collector, hashing included, on a 32-core machine at a load of about 80. The same family varied 1.8-fold from run to
run. The 50 ns holds. The goal of 15 does not: even in the best run one family was at 23 and five more at 15 to 16.

Two million mutated programs all got a verdict, and each accepted one encoded back to the same bytes. No family allocates 160 bytes
for a byte of input, or needs more than 160 KiB of stack.
