# A number that did not fit undid a timer or a service's end

- Ids: none
- Status: fixed, but for numbers past 256 bits
- Found by: a model developer
- Test: [`RangeTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/RangeTest.java), and two stories in the compiler's `sources.txt`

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

**Open.** Arithmetic past 256 bits still aborts there. That takes a caller's `Wide`, or a product of five 64-bit numbers.
