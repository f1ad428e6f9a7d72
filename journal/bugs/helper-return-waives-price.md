# A private method's `else return` waived a price

- Ids: `helper-return-waives-price`
- Status: fixed
- Found by: a model tester
- Test: [`ShortfallsTest.norByAReturnToACallerThatSells`](../../calculus/prover/src/test/java/tollgate/prover/ShortfallsTest.java)

**Seen.** `charge()` had `till.split(100) else return`. Its caller went on to `sold += 1`, so a buyer had the sale for nothing.

**Cause.** [The check of shortfalls](empty-else-waives-a-price.md) counted a `return` as going on only if it gave a value.

**Fix.** Any `return` to code of the same service counts. A call in last place is no exception, since the sale may come before it.
