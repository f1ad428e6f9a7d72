# The checks pass some plain contracts whose payout always faults

- Ids: none
- Status: open
- Found by: a model, reading the records and the code of 0.8.0
- Test: [`TrustedValuesTest.withANegativeIndex`](../../ledger/state/src/test/java/tollgate/state/TrustedValuesTest.java), [`TrustedValuesTest.withADivisorOfNothingBehindATest`](../../ledger/state/src/test/java/tollgate/state/TrustedValuesTest.java) are expected to fail
- Meanwhile: declare such parameters `Nat`, and try each way out with the real arguments

**Seen.** Both contracts pass the prover and the check of arguments. The claim then faults, and the winner gets none of the 500.

| In the payout | Argument | Fault |
|---|---|---|
| `if (lots.length() > 0) { … lots.nth(n % lots.length()) }` | -3 | `out-of-range` |
| `if (n < 10) { … 100 / n }` | 0 | `division-by-zero` |

**Cause.** The prover [trusts an argument's sign](wider-trust-in-the-prover.md), and [the check of arguments](arguments-always-fault.md) leaves out code that a test may keep from running. Both run in the clients, so validators also accept what they refuse.

**Not shown.** [A counter is taken never to reach 2^63](caller-can-fault-missed.md). One that starts just below it is refused, and no test can make the calls that another would need. An index that is kept in the state was refused in each of five forms.
[A fault can also drop a piece of a pool](pieces-go-home-unseen.md), which was not tried.

**To try.** More checking cannot find every fault. Let an activation that faults put back the messages that it took, and require an end of every plain contract that holds money.
