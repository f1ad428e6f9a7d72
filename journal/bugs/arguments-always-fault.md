# Arguments make a body fault on every call, and tokens stay locked or go to the wrong party

- Ids: `programs/known-N6-piece-goes-home`, `programs/known-N8-faulting-body-keeps-tokens`, `programs/known-N55-loop-faults-past-equality`, N6, N8, N55
- Status: fixed
- Found by: a model tester
- Test: [`MeaningTest.argumentsThatMakeCodeAlwaysFaultAreRefused`](../../calculus/prover/src/test/java/tollgate/prover/MeaningTest.java)

**How it showed.** With a parameter of 0, an escrow could never be released, and a raffle refunded one party. A loop that was started past its end was charged, and faulted.

**Cause.** The prover does not see the arguments, and nothing else looked.

**Fix.** `deploy` follows the arguments through the program's bytes, and refuses a divisor of 0, a wrong type, a negative split, an index out of range and such a loop, unless a test on an argument may keep the code from running.
Faults that calls can bring about while a piece is in flight are [refused by the prover](caller-can-fault-missed.md).

**What remains.** Whether a body faults on every call cannot be decided in general, and validators accept such a deployment from any other client. `can hold …, with no deadline` is shown for it as before.
