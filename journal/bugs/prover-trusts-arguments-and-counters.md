# The checks pass some plain contracts whose payout always faults

- Ids: K85
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`TrustedValuesTest`](../../ledger/state/src/test/java/tollgate/state/TrustedValuesTest.java). Its `behindATestThatTheStateDecides` is expected to fail
- Meanwhile: try each way out with the real arguments

**Seen.** These passed the prover and the check of arguments. The claim then faulted, and the winner got none of the 500.

| In the payout | Argument | Fault |
|---|---|---|
| `if (lots.length() > 0) { … lots.nth(n % lots.length()) }` | -3 | `out-of-range` |
| `if (n < 10) { … 100 / n }` | 0 | `division-by-zero` |
| `100 / turn`, where the state's `turn` begins at `n` | 0 | `division-by-zero` |

**Cause.** The prover [trusts an argument's sign](wider-trust-in-the-prover.md), and nothing checked that later. [The check of arguments](arguments-always-fault.md) left out all code behind a test that looks at an argument.

**Fixed.** An `if` or a `match` that the arguments decide is followed. And each doubt that the proof put aside by trusting a sign is raised again with the real values, as it would have been for a literal.

**Still open.** A test that compares an argument with the state or a caller's value still excuses the code behind it, since `if (i < n) { … x / n }` is the usual guard against `n = 0`. The ranges that `build` finds for TypeScript are tried at their ends and at 0, so [an index, a divisor or an amount behind a test of an argument gets none](typescript-pays-what-deploy-refuses.md). Other faults behind `if (n == 5)`, such as a value of the wrong type, are still missed there.
Both checks run in the clients, so validators accept what they refuse. The libraries now [pay no contract that fails them](libraries-pay-a-flawed-contract.md).

**What failed.** We followed a comparison of an argument with a count of tokens on each side that some count leads to. A model tester showed a sound running pot that was then refused, withdrawals included (`nested-tests-lock-a-sound-pot`): two such tests, one inside the other, can each be met and never both. It was undone. To do it right takes ranges that narrow along the way.

**Not shown.** [A counter is taken never to reach 2^63](caller-can-fault-missed.md). One that starts just below it is refused, and no test can make the calls that another would need.
[A fault can also drop a piece of a pool](pieces-go-home-unseen.md), which was not tried.

**To try.** More checking cannot find every fault. Require an end of every plain contract that holds money.
