# A `return` in a cell's first value left later cells blank

- Ids: `contracts/first-value-return-skips-cells`
- Status: fixed
- Found by: a model tester, on real validators of 0.8.0
- Test: [`HonestServicesTest.noFirstValueReturnsBeforeTheOthersAreSet`](../../calculus/prover/src/test/java/tollgate/prover/HonestServicesTest.java), and `theAdviceForAFirstValueThatCanFailGivesSoundCode`

**Seen.** An upgrade added `average = total / sales` and `treasury = owner`. The compiler advised `else return` for the division. With no sale yet, the treasury stayed the address of zeros, and got the next 5,000.

**Cause.** All first values are statements of one routine, which a `return` ends with success.

**Fix.** A `return` in a first value is refused, at a first deployment too, and the advice there is an `else` with a value.
The ledger still runs such bytes, and a running service that has them can still be called: its first values are past. At first the command refused such calls as flawed, and a second model tester showed that this locked out the savers of a sound service.
