# A send is left out for its toll, and the rest of the deal goes on

- Ids: `programs/known-N14-N65-send-left-out`, N14, N65
- Status: fixed
- Found by: a model tester
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A customer's receipt said "ordered" with no sale, and read `faulted`.

**Cause.** The name came on an open name, the program offered nothing for it, and the price is learnt only after the debit.

**Fix.** The prover refuses such a send beside a `deposit`, an `emit` or `retire()`, as `toll-unknown`, unless it is under `try` or states an offer.

**What remains.** A stated offer that is too low is left out as the manual says. Faulting the body instead would be the abort that a prepaid program never has. The receipt then reads `faulted`, which means that it has a notice: statuses are closed tags.
