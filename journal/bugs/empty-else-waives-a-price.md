# A split's `else ()` can waive a price

- Ids: none
- Status: open
- Found by: a model tester
- Test: [`MovesTest.aSplitsEmptyElseWaivesNoPrice`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java) is expected to fail
- Exposed: a method that does not make sure of a price that it splits off with `else ()`
- Meanwhile: write `else abort` after a split of a caller's stack

**Seen.** `sold += 1; deposit(pay.split(100) else (), owner)` compiled. A buyer who gives 99 keeps them, and has the sale.

**Cause.** [The analysis of payments](../skipped-payments.md) took an `else` that goes on at its word.

**Tried, and undone.**
- Treating every such `else` as a skip refused sound contracts, such as one that splits `min(count(pay), due)`.
- Treating it as one only on a path that counts no stack refused four such shops, and passed six sound ones. But it refused two of the ledger's own test services, which deal out a caller's tokens while they last, as the bench's specimens do. The compiler cannot tell a sale from any other change, and 0.6.0 takes those sources.
