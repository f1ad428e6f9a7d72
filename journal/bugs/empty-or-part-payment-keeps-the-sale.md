# A `return` for an empty stack, or after a fee, kept a sale

- Ids: `empty-or-part-payment-keeps-the-sale`
- Status: fixed
- Found by: a model tester
- Test: [`MovesTest.aCallerGetsOutOfNoPriceByGivingLess`](../../calculus/service-compiler/src/test/java/tollgate/compiler/MovesTest.java)

**Seen.** Tickets of 100 went for 0, past `if (count(pay) == 0) { return }`, and for 1, past a branch that took a fee and returned.

**Cause.** [The new analysis](../skipped-payments.md) asked only what would go home. An empty stack sends nothing home, and what is left after a fee looked like change.

**Fix.** A caller's empty stack is followed too. A `return` that its amount may have chosen skips the later price, whatever it has paid.

**Cost.** Such a `return` needs a `refund`, even where the later payment is only a tip.
