# A caller faulted one activation of its call, and kept what the others had done

- Ids: `programs4/buyer-voids-auto-release`, `programs4/paid-before-marked`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** An escrow told the seller "funded", and paid at a deadline. A buyer who ordered 0 pallets made that `else` divide by 0, and was refunded.
A promotion paid a gift in one `for` and marked it in another. Once the map was full the mark faulted, and the gift was paid on every call.

**Cause.** The prover took a fault to be harmless if it sent only the caller's own payment home, or put its own state back. Both suppose that nothing else has come of the call.

**Fix.** A caller's stack is at stake in any wait that is not shown to end with the call: one until `now()`, or for an answer, an item, or state that the root sent. State is at stake if the call may pay in any other activation, also through private contracts.

**Cost.** None of about 1,000 other sources changed its verdict.

**What remains.** An event that one activation emitted stays if the next one faults at once. The same receipt shows the fault.
