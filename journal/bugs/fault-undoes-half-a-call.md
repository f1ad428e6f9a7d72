# A caller faulted one activation of its call, and kept what the others had done

- Ids: `programs4/buyer-voids-auto-release`, `programs4/paid-before-marked`, `break-prover4/imported-gift-paid-twice`, `break-prover4/tuple-voids-release`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt), [`MeaningTest.aCallToAnImportWithTokensMayPay`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java), [`LocksTest.aPaymentIsAtStakeInsideATupleToo`](../../calculus/prover/src/test/java/tollgate/prover/LocksTest.java)

**How it showed.** An escrow told the seller "funded", and paid at a deadline. A buyer who ordered 0 pallets made that `else` divide by 0, and was refunded.
A promotion paid a gift in one `for` and marked it in another. Once the map was full the mark faulted, and the gift was paid on every call.

**Cause.** The prover took a fault to be harmless if it sent only the caller's own payment home, or put its own state back. Both suppose that nothing else has come of the call.

**Fix.** A caller's stack is at stake in any wait that is not shown to end with the call: one until `now()`, or for an answer, an item, or state that the root sent. State is at stake if the call may pay in any other activation, also through private contracts.

Of 36 variants that a second model then wrote, 14 still proved, though a fault loses a payment or its record. One was run, and its tokens stayed held. The first fix had looked only at what was in hand, and only at `deposit` and sends to others. Now:

- A wait for a key or a phase may last, also on a name that the root sent on.
- Code that a timer or a deadline sets off is at stake on its whole way to a payment, even with nothing in hand. `Waits` follows it through private calls and answers.
- A `rehome` counts as paying, and so does any write of state, which may be a credit. Both are followed through repeating joins and quotes. Code that would go on to write state is at stake too.

Another tester had an imported treasury pay the gift, and kept the payment in a tuple. A call to an import that handles tokens now counts as paying, also in a program with none of its own. A `let` that wraps a stack counts as the stack, which only the source shows.

The general advice, `try`, would have skipped the mark and kept the bug, so these refusals first advise a join.

**Cost.** None of about 1,000 other sources changed its verdict. Of the tester's own one did, rightly: it deleted a key from one map before it added to another. A caller's text in the event of a timer that pays now needs a limit or `try`.

**What remains.** An event that one activation emitted stays if the next one faults at once. The same receipt shows the fault. [`try` around a mark](try-skips-a-mark.md) has a file of its own.
