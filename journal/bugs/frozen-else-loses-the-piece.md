# A stack goes back to its payer in a frozen payment's `else`

- Ids: `contracts/frozen-else-loses-the-piece`, `contracts/manuals-else-overwrites-a-debt`
- Status: fixed
- Found by: a model tester, on 0.6.0
- Test: [`DiagnosticsTest`](../../calculus/service-compiler/src/test/java/tollgate/compiler/DiagnosticsTest.java), "the else of a frozen payment says what becomes of the stack"

**Seen.** Three failed payments of rent emptied the pot into the tenant's purse. The manual's own `else owed.put(to, pay)` sent an earlier payment home too.

**Cause.** After the `else`, the stack counted as spent whatever that had done.

**Fix.** An `else` that goes on must have kept or refunded a stack that came from a cell, a row, a mint or a caller. That holds for `deposit`, `join`, `rehome`, `burn` and sends. The manual keeps each debt in a row of its own.

**Cost.** Such a source is refused. Code that is already deployed is unchanged.
