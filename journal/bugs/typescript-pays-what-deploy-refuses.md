# TypeScript deployed and paid a contract whose arguments the command refuses

- Ids: `typescript-pays-what-deploy-refuses`
- Status: fixed
- Found by: a model tester
- Test: [`ConditionsTest.whatMeetsThemIsNotRefused`](../../calculus/prover/src/test/java/tollgate/prover/ConditionsTest.java)

**Seen.** A pot's only way out had `if (n >= 10) { Nil } else { emit(["a", "b"].nth(n)) }`. The built file let any `n` pass, so TypeScript deployed it with 2 and paid it 500, which no claim could take out. The command refuses both as `always-faults`.

**Cause.** [The check of arguments](prover-trusts-arguments-and-counters.md) had learnt to follow a test that the arguments decide. The search for ranges still left out the code behind it, and tried only 0 and a range's ends.

**Fix.** Where such a test leads to an index, a divisor, an amount or a counter that the arguments give, the parameters of both get no range: the file passes only the values that it was built with. One parameter that guards itself, as in `if (n > 0) { x / n }`, keeps its range.

**Cost.** A sound `if (a >= b) { split pot at a - b … }` must be built with `--arg` too. The examples keep their ranges.
