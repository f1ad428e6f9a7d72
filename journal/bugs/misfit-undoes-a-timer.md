# A number that did not fit undid a timer or a service's end

- Ids: none
- Status: fixed
- Found by: a model developer
- Test: [`RangeTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/RangeTest.java), and stories in the compiler's `sources.txt`

**Seen.** `on end { deposit(pot, owner); c -= 1 }` proved. With `c` at 0 it aborted, and the pot went back to its payer. A caller could force the same on `total += x` by choosing `x`.

**Cause.** The compiler refuses what can abort there, but left out numbers, since all arithmetic has the type `Wide` and every stored result would have been refused.

**Fix.** Each computed number carries an interval, from its operands' types and literals. A cell, a row, an argument, a result or a typed local that the interval does not fit counts as a possible abort.
The error names three ways out: a `Wide`, `min` or `max`, and the new `toNat(n) else` and `toInt(n) else`. Uses that fail into their own `else`, such as `split` and `take`, are not held to it.

| Option | Why not |
|---|---|
| Types alone | It refuses `max(n - 1, 0)` and `price * 3 / 100` |
| Let `n += 1` through | Unsound once any method sets `n` from a caller's number |
| Stop at the type's end in silence | A wrong sum in place of an abort |
| Learn from `if (n > 0)` | Facts about cells would have to be dropped at each assignment, call and loop. `toNat` says the same |

None of those was built. Of ten contracts that were written before the rule, it refuses two, which then needed a `Wide` in three places: see [the tally](../services-first-users.md).

**Past 256 bits.** The first fix left these out, since intervals say that any `Wide` plus 1 may overflow. Now such arithmetic counts as a possible abort too, but for adding a number of at most 190 bits to a *tally*.
That is a `Wide` in a service that only ever changes its `Wide`s so. Each addition burns a token, and 2^64 of them cannot reach 2^255. One line that keeps any other `Wide` ends this for the whole service, and the error names it.

| Option | Why not |
|---|---|
| An `else` on `+`, `-` and `*` | `a - b else 0` would then compile, and not stop at 0 |
| Refuse every sum of a `Wide` | No counter could be kept in a timer |
| Test each stored `Wide` against 255 bits when it runs | It needs a new type in the kernel, and costs every call |

Reading for other aborts found one more: the sixteenth estate that a timer collected aborted it, despite its `else`. It now fails into the `else`, one earlier, which leaves room for the service's own `collect()`.
