# A used-up direct debit handed back a claim that had been paid

- Ids: `contracts/used-up-allowance-pays-twice`, `break-prover/declined-draw-pays-again`
- Status: fixed
- Found by: a model tester, who wrote contracts of its own
- Test: [the prover's `stories.txt`](../../calculus/prover/src/test/resources/stories.txt)

**How it showed.** A claim was paid through a private contract, with a bonus from an allowance in a branch beside it. Once the bonuses ran out the claim went back, and could be paid until the pot was empty.

**Cause.** The rewrite kept the state from going back only beside a literal `deposit`, or a send on the state's own name.

**Fix.** The rule is turned round: state may go back only if the code beside the draw does no more than print. Otherwise the program is refused.
A first fix allowed answers and events, but others pay on those. It also looked only as far back as the last message taken from a name, though all go back.

**Cost.** A counter, an answer or an event beside such a branch is refused too. Move it into the branch.
