# A split's `else ()` can waive a price

- Ids: none
- Status: fixed
- Found by: a model tester
- Test: [`ShortfallsTest.aShortfallNeverPassesForAPayment`](../../calculus/prover/src/test/java/tollgate/prover/ShortfallsTest.java)

**Seen.** `sold += 1; deposit(pay.split(100) else (), owner)` compiled. A buyer who gives 99 keeps them, and has the sale.

**Cause.** [The analysis of payments](../skipped-payments.md) took an `else` that goes on at its word.

**Tried, and undone.**
- Treating every such `else` as a skip refused sound contracts, such as one that splits `min(count(pay), due)`.
- Treating it as one only on a path that counts no stack refused four such shops, and passed six sound ones. But it refused two of the ledger's own test services, which deal out a caller's tokens while they last, as the bench's specimens do. The compiler cannot tell a sale from any other change, and 0.6.0 takes those sources.

**Fixed in 0.8.0.** Both attempts tried to guess which splits are sales. Now no split may go on after a shortfall, whosever the stack is. `Shortfalls` numbers the values of a compiled routine, and lets an `else` go on only where the amount is shown to fit: by its form, as in `min(count(pay), due)`, or by a test before it. It reads compiled terms, so it judges old bytes too.
A model tester then got a shortfall past it with `else return pay` in a private method, so a value that is returned within the service counts as going on.
Code that deals out tokens while they last says `stack.upTo(n)`, which compiles to existing operations and needs no new rules.

**Cost.** Sound splits whose amount cannot be followed must say `else abort`. The manual's rent, the sealed auction and five of the ten test contracts were changed. Running services with such a split are called only with `--allow-faults`.
