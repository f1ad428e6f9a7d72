# An `else return` in a method's last statement kept a sale unpaid

- Ids: `last-else-return-keeps-the-sale`
- Status: fixed
- Found by: a model tester
- Test: [`MovesTest.aCallerGetsOutOfNoPriceByGivingLess`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** A shop ended with `settle(pay) at time else return`. A buyer gave a time past its end, and had a ticket for nothing.

**Cause.** In [the new analysis](../skipped-payments.md) the two ways of a last statement met at the routine's end, which a `return` reaches too.

**Fix.** They meet at a step of their own.

**Cost.** None.
