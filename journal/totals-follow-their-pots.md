# A total is bounded only if it follows its pot

**The problem.** The check of overflows took a total of payments to stay within the supply, unless a pattern showed a leak. Three releases added patterns, and each [missed a leak](bugs/turnover-overflows.md).

| Option | Why not, or why |
|---|---|
| Another pattern, for a pot in another message | Whatever no pattern covers would still pass |
| 256 bits for plain arithmetic | Not built. It changes the encoding of values, the kernel's bounds, both clients and the rules. It is the only option that would help contracts which already run |
| Every total of payments may be any size | Tried in 0.7.0. It refused six sound sources of `LocksTest`, and the manual's map of balances |
| **The same, but for totals that are shown to follow a pot** | Chosen. What cannot be followed is refused |

**How.** `Backing` takes the gap between a field and the stacks in its message. For each send, `Tallies` writes the new gap, and its change, as a sum of unknown amounts. In `state!(n + count(m), join(pot, m))` they cancel. The worst start and the worst changes, each 2³² times, bound the gap, and the supply bounds the pot. A map or a list counts as the sum of its items, if none is negative. `Passage` and the patterns in `Ranges` are deleted.

[An earlier decision](blunt-rules.md#where-no-blunt-rule-fits) turned this down as finer analysis. But the holes of those analyses were in excuses for code that looked unsafe, and the guess was the largest such excuse.

**What failed at first.** A total of fees, `n + count(m) * 3 / 100`, was refused in a source whose private contract, which nothing called, also sent the state. Such sends are now passed over, and a fraction counts as at most its whole.
Of 379 sources from the repository and earlier finds, two sound banks were newly refused. One needed `count(due)` to be known as the amount that was split off. In the other an entry with interest can overflow, but only as a split's amount, which no pot could have covered.
`tollgate run` made no check of arguments, so it still ran the reported contract. It now checks overflows as `deploy` does, in a program with a published or an open name.

**Cost.** Sound totals are refused where their size matters, if they are in another message than their pot, are put back by a private contract, or are a column of a map's tuples. No example is refused. Three rows of `LocksTest` that the patterns refused now deploy: in two no token ever leaves while the total lasts, and in one 10 leave in a call, which is 4 × 10¹⁰ in all.
